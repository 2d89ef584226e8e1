#include "vault/s3/s3_store.hpp"

#include <pugixml.hpp>

namespace keelhold {
namespace {

// Of one object. Only a thief of the key could have added so many.
constexpr std::size_t max_copies_listed = 4096;

tl::unexpected<Error> refused(const S3Reply& reply) {
  return unreadable(failure("{}", reply.describe()));
}

// Anything else that comes with a 200, such as a proxy's page, must not pass for an empty listing.
Expected<pugi::xml_document> get_listing(S3Client& client, const S3Request& request, const char* root) {
  const auto reply = client.send(request);
  KEELHOLD_TRY(reply);
  if (!reply->is_ok()) return refused(*reply);
  pugi::xml_document document;
  if (!document.load_buffer(reply->body.data(), reply->body.size()) || document.child(root).empty())
    return unreadable(failure("the S3 service's listing is malformed"));
  return document;
}

// Each name's versions, the newest first, as a listing gives them.
using Versions = std::map<ObjectName, std::vector<std::string>>;

// Junk can be added only on top of what is there. So an object that was once intact is among the lowest names
// and the oldest versions. The newest stays too, since it is the one that the scrub judges.
void drop_excess(Versions& found) {
  while (found.size() > max_copies_listed / 2) found.erase(std::prev(found.end()));
  for (auto& [name, versions] : found) {
    const auto share = static_cast<std::ptrdiff_t>(max_copies_listed / found.size());
    if (std::ssize(versions) <= share) continue;
    versions.erase(versions.begin() + 1, versions.end() - (share - 1));
    versions.shrink_to_fit();
  }
}

}  // namespace

Expected<Bytes> S3Store::read(const StoredCopy& copy, u64 offset, std::size_t size) {
  if (size == 0) return Bytes();
  S3Request request{.key = key_of(copy.name),
                    .headers = {fmt::format("Range: bytes={}-{}", offset, offset + size - 1)},
                    .expected_bytes = size};
  if (!copy.version.empty()) request.query["versionId"] = copy.version;
  auto reply = client_.send(request);
  KEELHOLD_TRY(reply);
  if (reply->status == 206 && reply->body.size() == size) return std::move(reply->body);
  if (reply->status == 416 ||
      (reply->status == 206 && reply->object_bytes.value_or(offset + size) < offset + size))
    return failure("it is too short");
  // A proxy may end each reply by closing the connection.
  if (reply->status == 206) return unreadable(failure("the S3 service's reply was cut short"));
  if (const std::string code = reply->code(); code == "NoSuchKey" || code == "NoSuchVersion")
    return failure("it is not in the store");
  return refused(*reply);
}

Expected<std::vector<StoredCopy>> S3Store::copies(const ObjectId& id) {
  Versions found;
  S3Request request{.query = {{"versions", ""}, {"prefix", key_prefix(id)}}};
  // The oldest version comes last, so no number of pages may be too many.
  while (true) {
    const auto document = get_listing(client_, request, "ListVersionsResult");
    KEELHOLD_TRY(document);
    const pugi::xml_node result = document->document_element();
    for (const pugi::xml_node one : result.children("Version")) {
      if (const auto name = name_with_key(one.child_value("Key")); name && name->id == id)
        found[*name].emplace_back(one.child_value("VersionId"));
    }
    drop_excess(found);
    if (!result.child("IsTruncated").text().as_bool()) break;
    const auto asked = request.query;
    request.query["key-marker"] = result.child_value("NextKeyMarker");
    request.query["version-id-marker"] = result.child_value("NextVersionIdMarker");
    if (request.query == asked) return unreadable(failure("the S3 service's listing does not go on"));
  }
  std::vector<StoredCopy> copies;
  for (const auto& [name, versions] : found) {
    for (auto version = versions.rbegin(); version != versions.rend(); ++version)
      copies.push_back({name, *version});
  }
  return copies;
}

Expected<ListingPage> S3Store::list(const ListingRequest& request) {
  const std::string prefix = request.folder ? folder_key(request.kind, request.level, *request.folder)
                                            : fmt::format("{}/{}/", name_of(request.kind), request.level);
  S3Request listing{.query = {{"list-type", "2"}, {"prefix", prefix}}};
  if (!request.next.empty()) listing.query["continuation-token"] = request.next;
  const auto document = get_listing(client_, listing, "ListBucketResult");
  KEELHOLD_TRY(document);
  const pugi::xml_node result = document->document_element();
  ListingPage page;
  for (const pugi::xml_node one : result.children("Contents")) {
    if (const auto name = name_with_key(one.child_value("Key"))) page.ids.push_back(name->id);
  }
  if (!result.child("IsTruncated").text().as_bool()) return page;
  page.next = result.child_value("NextContinuationToken");
  if (page.next.empty() || page.next == request.next)
    return unreadable(failure("the S3 service's listing does not go on"));
  return page;
}

Expected<bool> S3Store::has(const ObjectName& name) {
  const auto reply = client_.send({"HEAD", key_of(name)});
  KEELHOLD_TRY(reply);
  if (reply->status != 200 && reply->status != 404) return refused(*reply);
  return reply->status == 200;
}

// radosgw ignores If-None-Match, so this looks first. Two writers that race there add a version each, and
// both stay readable.
WriteResult S3Store::create(const ObjectName& name, ByteView bytes) {
  using enum WriteResult::Status;
  const auto is_there = has(name);
  if (!is_there) return {failed, is_there.error().message};
  if (*is_there) return {exists};
  const auto reply = client_.send({"PUT", key_of(name), {}, {"If-None-Match: *"}, bytes});
  if (!reply) return {failed, reply.error().message};
  if (reply->is_ok()) return {done};
  if (reply->status == 412) return {exists};
  return {reply->status == 507 || reply->code() == "QuotaExceeded" ? full : failed, reply->describe()};
}

// The service shows an object only once it is durable.
WriteResult S3Store::sync(const ObjectName& name) {
  const auto is_there = has(name);
  if (is_there.value_or(false)) return {};
  return {WriteResult::Status::failed,
          is_there ? key_of(name) + " is not in the store" : is_there.error().message};
}

}  // namespace keelhold
