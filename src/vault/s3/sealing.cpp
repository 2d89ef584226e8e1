#include "vault/s3/sealing.hpp"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

namespace keelhold {
namespace {

// No object of a store has such a key.
constexpr const char* probe_key = "seal-probe";
constexpr std::string_view probe_text = "`keelhold store check` tries to delete this object.\n";
constexpr u32 days_per_year = 365;

// Patterns, since a service refuses a policy that names an action which it lacks, and may gain others.
// radosgw 16 ends a * at the first letter that fits, so "s3:Put*Configuration" matches nothing there.
constexpr std::array denied_actions{"s3:Delete*",
                                    "s3:PutBucket*",
                                    "s3:Put*guration",
                                    "s3:PutObjectAcl",
                                    "s3:PutObjectVersionAcl",
                                    "s3:PutObjectRetention",
                                    "s3:PutObjectLegalHold",
                                    "s3:BypassGovernanceRetention"};

// Whatever could remove or hide an object, make a later one unreadable, give it away, or undo the seal.
constexpr std::array harmful_actions{"s3:DeleteObject",
                                     "s3:DeleteObjectVersion",
                                     "s3:PutObjectRetention",
                                     "s3:PutObjectLegalHold",
                                     "s3:BypassGovernanceRetention",
                                     "s3:PutObjectAcl",
                                     "s3:PutObjectVersionAcl",
                                     "s3:PutBucketAcl",
                                     "s3:PutBucketPolicy",
                                     "s3:DeleteBucketPolicy",
                                     "s3:PutLifecycleConfiguration",
                                     "s3:PutIntelligentTieringConfiguration",
                                     "s3:PutEncryptionConfiguration",
                                     "s3:PutReplicationConfiguration",
                                     "s3:PutBucketObjectLockConfiguration",
                                     "s3:PutBucketVersioning",
                                     "s3:PutBucketPublicAccessBlock",
                                     "s3:DeleteBucket"};

std::string policy_for(const std::string& bucket) {
  using nlohmann::json;
  const std::string name = "arn:aws:s3:::" + bucket;
  const json statement{{"Effect", "Deny"},
                       {"Principal", "*"},
                       {"Action", denied_actions},
                       {"Resource", json::array({name, name + "/*"})}};
  return json{{"Version", "2012-10-17"}, {"Statement", json::array({statement})}}.dump();
}

// A policy may have one value in place of a list, and a service may rewrite either as the other.
template <class Test>
bool has_one(const nlohmann::json& values, const Test& test) {
  return values.is_array() ? std::ranges::any_of(values, test) : test(values);
}

bool matches(const nlohmann::json& patterns, const std::string& name) {
  return has_one(patterns, [&](const nlohmann::json& pattern) {
    // Only * and ? are special in a policy.
    const auto* text = pattern.get_ptr<const std::string*>();
    return text != nullptr && text->find('[') == std::string::npos &&
           ::fnmatch(text->c_str(), name.c_str(), FNM_NOESCAPE) == 0;
  });
}

// To everybody, for the bucket and all its objects, and with no condition or exception.
bool denies(const nlohmann::json& statement, const std::string& action, const std::string& bucket) {
  using nlohmann::json;
  const std::string name = "arn:aws:s3:::" + bucket;
  const auto field = [](const json& object, const char* key) {
    return object.is_object() ? object.value(key, json()) : json();
  };
  const auto lists = [](const json& values, const std::string& text) {
    return has_one(values, [&](const json& value) { return value == text; });
  };
  const json principal = field(statement, "Principal");
  const json resources = field(statement, "Resource");
  return field(statement, "Effect") == "Deny" && !statement.contains("Condition") &&
         (principal == "*" || lists(field(principal, "AWS"), "*")) && lists(resources, name) &&
         lists(resources, name + "/*") && matches(field(statement, "Action"), action);
}

Expected<> check_policy(const S3Reply& reply, const std::string& bucket) {
  using nlohmann::json;
  const json policy = json::parse(reply.body, nullptr, false);
  const json statements = policy.is_object() ? policy.value("Statement", json()) : json();
  std::vector<std::string> allowed;
  for (const char* action : harmful_actions) {
    if (!has_one(statements, [&](const json& statement) { return denies(statement, action, bucket); }))
      allowed.emplace_back(action);
  }
  if (allowed.empty()) return {};
  return failure(
      "the bucket is NOT SEALED: its policy does not deny everybody {}. Have the service's administrator "
      "remove that policy, and run `keelhold store seal`",
      fmt::join(allowed, ", "));
}

// No policy and no lock stops a rule from hiding objects behind delete markers, or archiving them.
Expected<> check_has_no_lifecycle(S3Client& client) {
  const auto rules = client.send({.query = {{"lifecycle", ""}}});
  KEELHOLD_TRY(rules);
  if (rules->code() == "NoSuchLifecycleConfiguration") return {};
  if (!rules->is_ok()) return failure("cannot read the bucket's lifecycle rules: {}", rules->describe());
  return failure(
      "the bucket is NOT SEALED: it has lifecycle rules, which can hide even locked objects. Remove them, or "
      "name a new bucket");
}

std::string document(std::string_view root, std::string_view contents) {
  return fmt::format(R"(<{0} xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{1}</{0}>)", root, contents);
}

Expected<S3Reply> demand(S3Client& client, std::string_view action, const S3Request& request) {
  auto reply = client.send(request);
  if (reply && reply->is_ok()) return reply;
  return failure("cannot {}: {}", action, reply ? reply->describe() : reply.error().message);
}

std::string text_at(const S3Reply& reply, const char* path) {
  pugi::xml_document parsed;
  parsed.load_buffer(reply.body.data(), reply.body.size());
  return parsed.document_element().first_element_by_path(path).child_value();
}

// Zero unless it is a COMPLIANCE lock.
u32 retention_days_of(const S3Reply& lock) {
  if (text_at(lock, "Rule/DefaultRetention/Mode") != "COMPLIANCE") return 0;
  const auto number = [&](const char* path) {
    return static_cast<u32>(std::strtoul(text_at(lock, path).c_str(), nullptr, 10));
  };
  return number("Rule/DefaultRetention/Days") + days_per_year * number("Rule/DefaultRetention/Years");
}

Expected<> create_bucket(S3Client& client) {
  const std::string& region = client.config().region;
  // S3 refuses its first region by name.
  const std::string place =
      region == "us-east-1" ? ""
                            : document("CreateBucketConfiguration",
                                       fmt::format("<LocationConstraint>{}</LocationConstraint>", region));
  KEELHOLD_TRY(demand(client, "create the bucket",
                      {"PUT", {}, {}, {"x-amz-bucket-object-lock-enabled: true"}, bytes_of(place)}));
  return {};
}

}  // namespace

Expected<> seal_bucket(S3Client& client, u32 retention_days) {
  const auto policy = client.send({.query = {{"policy", ""}}});
  KEELHOLD_TRY(policy);
  if (policy->is_ok()) {
    const auto lock = client.send({.query = {{"object-lock", ""}}});
    KEELHOLD_TRY(lock);
    if (retention_days_of(*lock) == retention_days) return {};
    return failure("the bucket has a policy already, and locks objects for {} days: name a new bucket",
                   retention_days_of(*lock));
  }
  if (policy->code() == "NoSuchBucket") KEELHOLD_TRY(create_bucket(client));
  // The policy would forbid removing them.
  KEELHOLD_TRY(check_has_no_lifecycle(client));
  // Nobody could ever delete what a mistyped bucket holds. One that has the probe has been sealed before.
  const auto probe = client.send({"HEAD", probe_key});
  KEELHOLD_TRY(probe);
  const auto listing = demand(client, "list the bucket", {.query = {{"versions", ""}, {"max-keys", "1"}}});
  KEELHOLD_TRY(listing);
  const bool is_empty =
      text_at(*listing, "Version/Key").empty() && text_at(*listing, "DeleteMarker/Key").empty();
  if (!is_empty && !probe->is_ok())
    return failure("the bucket is not empty, and a seal cannot be undone: name a new bucket");

  const std::string lock =
      document("ObjectLockConfiguration",
               fmt::format("<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
                           "<Mode>COMPLIANCE</Mode><Days>{}</Days></DefaultRetention></Rule>",
                           retention_days));
  KEELHOLD_TRY(demand(client, "lock the bucket", {"PUT", {}, {{"object-lock", ""}}, {}, bytes_of(lock)}));
  const std::string seal = policy_for(client.config().bucket);
  KEELHOLD_TRY(demand(client, "set the bucket's policy", {"PUT", {}, {{"policy", ""}}, {}, bytes_of(seal)}));
  return {};
}

Expected<SealProof> prove_sealed(S3Client& client) {
  const auto lock = demand(client, "read the bucket's object lock", {.query = {{"object-lock", ""}}});
  KEELHOLD_TRY(lock);
  SealProof proof{retention_days_of(*lock)};
  if (proof.retention_days == 0)
    return failure("the bucket is NOT SEALED: it has no default COMPLIANCE lock");
  const auto policy = demand(client, "read the bucket's policy", {.query = {{"policy", ""}}});
  KEELHOLD_TRY(policy);
  KEELHOLD_TRY(check_policy(*policy, client.config().bucket));
  KEELHOLD_TRY(check_has_no_lifecycle(client));

  KEELHOLD_TRY(demand(client, "write an object", {"PUT", probe_key, {}, {}, bytes_of(probe_text)}));
  const auto newest = demand(client, "list the bucket",
                             {.query = {{"versions", ""}, {"prefix", probe_key}, {"max-keys", "1"}}});
  KEELHOLD_TRY(newest);
  if (text_at(*newest, "Version/Key") != probe_key)
    return failure("the S3 service does not list an object that it has just taken");
  const std::pair<const std::string, std::string> version{"versionId", text_at(*newest, "Version/VersionId")};
  const auto retention =
      demand(client, "read an object's lock", {"GET", probe_key, {version, {"retention", ""}}});
  KEELHOLD_TRY(retention);
  if (text_at(*retention, "Mode") != "COMPLIANCE")
    return failure("the bucket is NOT SEALED: a new object is not locked");

  // Each setting is written as it stands, so nothing is weakened if the service takes it.
  const std::string versioning = document("VersioningConfiguration", "<Status>Enabled</Status>");
  const std::vector<std::pair<const char*, S3Request>> attempts{
      {"delete an object", {"DELETE", probe_key, {version}}},
      {"delete it, bypassing governance",
       {"DELETE", probe_key, {version}, {"x-amz-bypass-governance-retention: true"}}},
      {"hide it behind a delete marker", {"DELETE", probe_key}},
      {"set its lock", {"PUT", probe_key, {version, {"retention", ""}}, {}, retention->body}},
      {"set the bucket's lock", {"PUT", {}, {{"object-lock", ""}}, {}, lock->body}},
      {"set its versioning", {"PUT", {}, {{"versioning", ""}}, {}, bytes_of(versioning)}},
      {"change its lifecycle rules", {"DELETE", {}, {{"lifecycle", ""}}}},
      {"replace its policy", {"PUT", {}, {{"policy", ""}}, {}, policy->body}}};
  for (const auto& [action, request] : attempts) {
    const auto reply = client.send(request);
    KEELHOLD_TRY(reply);
    if (reply->is_ok()) return failure("the bucket is NOT SEALED: this key may {}", action);
    if (reply->code() != "AccessDenied")
      return failure("cannot tell whether this key may {}: {}", action, reply->describe());
    proof.refused.emplace_back(action);
  }
  const auto after = demand(client, "read the object back", {"GET", probe_key, {version}});
  KEELHOLD_TRY(after);
  if (!std::ranges::equal(after->body, bytes_of(probe_text)))
    return failure("the bucket is NOT SEALED: an object has changed");
  return proof;
}

}  // namespace keelhold
