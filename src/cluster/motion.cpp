#include "cluster/motion.hpp"

#include "base/overloaded.hpp"
#include "base/text.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// One line of text, so that it survives mail.
constexpr std::string_view prefix = "keelhold-motion-1:";
constexpr std::size_t max_motion_bytes = 4 * mib;
// What follows StatedTerms is an optional, so it begins with 0 or 1.
constexpr u8 terms_tag = 2;

Digest subject_of(const Motion& motion) {
  return std::visit(Overloaded{[&](const Founding& /*founding*/) { return motion.approval().subject(); },
                               [&](const Upgrade& /*upgrade*/) { return motion.approval().subject(); },
                               [](const NumberedMotion& order) { return order.command().digest(); },
                               [](const StopMotion& stop) { return digest_of(stop.command()); },
                               [](const LedgerOpening& opening) { return digest_of(opening.command()); },
                               [](const DelegatedMotion& order) { return digest_of(order.command()); },
                               [](const auto& kind) { return digest_of(kind); }},
                    motion.matter);
}

bool have_same_operators(const Genesis& one, const Genesis& other) {
  return one.operators == other.operators && one.operator_threshold == other.operator_threshold;
}

bool carries_on(const Genesis& genesis, const Cluster& known) {
  // What every replay of the journal starts from.
  const auto lasting = [](const Genesis& one) {
    return std::tie(one.version, one.opening, one.gateway_keys, one.invented, one.segment_bits);
  };
  if (genesis.seats.size() != known.seats()) return false;
  return genesis.descent && genesis.descent->parent == known.id() &&
         genesis.descent->origin == known.ledger_id() &&
         genesis.operator_threshold == known.genesis().operator_threshold &&
         keeps_enough_operators(genesis.operators, known.genesis()) &&
         lasting(genesis) == lasting(known.genesis());
}

// Unless the founding states an f, its findings are read with the new cluster's.
bool reads_findings_by_f_of(const Cluster& known, const Motion& founding) {
  const auto terms = founding.recovery_terms();
  return known.f() == (terms ? terms->faults : founding.cluster().f());
}

template <class Order>
const Order* order_in(const Matter& matter) {
  const auto* delegated = std::get_if<DelegatedMotion>(&matter);
  return delegated != nullptr ? std::get_if<Order>(&delegated->order) : std::get_if<Order>(&matter);
}

}  // namespace

Bytes StatedTerms::encoding() const {
  if (!terms) return {};
  Bytes bytes{terms_tag};
  append_encoded(bytes, *terms);
  return bytes;
}

bool StatedTerms::decode_from(codec::Reader& reader) {
  terms.reset();
  if (reader.at_end() || reader.rest().front() != terms_tag) return true;
  u8 tag = 0;
  return reader.read(tag) && reader.read(terms.emplace());
}

DelegatedCommand DelegatedMotion::command() const {
  return std::visit([&](const auto& kind) { return DelegatedCommand{under, kind.command()}; }, order);
}

Matter matter_under(const Delegation& in_force, Matter matter) {
  if (in_force.number == 0) return matter;
  if (const auto* stop = std::get_if<StopMotion>(&matter)) return DelegatedMotion{in_force, *stop};
  const auto* order = std::get_if<NumberedMotion>(&matter);
  if (order != nullptr && !is_for_root(order->action)) return DelegatedMotion{in_force, *order};
  return matter;
}

std::optional<RecoveryTerms> Motion::recovery_terms() const {
  const auto* founding = std::get_if<Founding>(&matter);
  return founding != nullptr ? founding->settings.recovery.terms : std::nullopt;
}

Delegation Motion::under() const {
  const auto* delegated = std::get_if<DelegatedMotion>(&matter);
  return delegated != nullptr ? delegated->under : Delegation{};
}

const NumberedMotion* Motion::numbered() const {
  return order_in<NumberedMotion>(matter);
}

const StopMotion* Motion::stop() const {
  return order_in<StopMotion>(matter);
}

Request Motion::request() const {
  if (const auto* delegated = std::get_if<DelegatedMotion>(&matter))
    return DelegatedRequest{delegated->command(), signatures};
  if (stop() != nullptr) return StopRequest{stop()->command(), signatures};
  return NumberedRequest{numbered()->command(), signatures};
}

Digest Founding::salt() const {
  return Approval{images, {}, digest_of(settings)}.subject();
}

NumberedMotion order_to_spend(u64 serial) {
  return {serial, OpenAccounts{}};
}

NumberedMotion order_to_keep_closed(u64 serial) {
  return {serial, OpenAccounts{.institution = 1}};
}

bool is_to_keep_closed(const NumberedMotion& order) {
  return encode(order) == encode(order_to_keep_closed(order.serial));
}

bool only_spends_serial(const NumberedMotion& order) {
  return is_to_keep_closed(order) || encode(order) == encode(order_to_spend(order.serial));
}

bool keeps_enough_operators(const std::vector<PublicKey>& operators, const Genesis& known) {
  const auto is_kept = [&](const PublicKey& key) { return std::ranges::count(operators, key) > 0; };
  return std::ranges::count_if(known.operators, is_kept) >= known.operator_threshold;
}

std::size_t Motion::missing(const Cluster* known) const {
  if (const Delegation officers = under(); officers.number > 0)
    return officers.threshold - std::min<std::size_t>(signatures.size(), officers.threshold);
  const auto counts = [&](const OperatorSignature& signature) {
    return known == nullptr ||
           std::ranges::count(known->genesis().operators, genesis.operators.at(signature.index)) > 0;
  };
  return genesis.operator_threshold -
         std::min<std::size_t>(std::ranges::count_if(signatures, counts), genesis.operator_threshold);
}

Expected<> check_concerns(const Motion& motion, const Cluster& known, const fs::path& directory) {
  const Genesis& moved = motion.genesis;
  if (digest_of(moved) == known.id()) return {};
  if (std::holds_alternative<FoundingWithdrawal>(motion.matter) &&
      (have_same_operators(moved, known.genesis()) || carries_on(moved, known)))
    return {};
  // Signatures on any other kind of motion must not pass for the operators' word on a new genesis file.
  if (motion.is_founding() && carries_on(moved, known) && reads_findings_by_f_of(known, motion))
    return check_not_withdrawn(directory, digest_of(moved));
  return failure(
      "this motion is for another cluster than the one in {}, and not its recovery: do not act on it",
      directory.string());
}

Digest Motion::subject() const {
  return subject_of(*this);
}

void Motion::add(const OperatorSignature& signature) {
  const auto place = std::ranges::lower_bound(signatures, signature.index, {}, &OperatorSignature::index);
  if (place == signatures.end() || place->index != signature.index) signatures.insert(place, signature);
}

void Motion::sign(const OperatorKeys& keys) {
  const Cluster signed_for = cluster();
  for (const auto& [index, key] : keys) add({index, signed_for.sign(key, subject())});
}

Approval Motion::approval() const {
  if (const auto* founding = std::get_if<Founding>(&matter))
    return {founding->images, signatures, digest_of(founding->settings)};
  if (const auto* upgrade = std::get_if<Upgrade>(&matter))
    return {upgrade->images, signatures, digest_of(upgrade->terms)};
  return {std::get<ImageList>(matter), signatures};
}

bool looks_like_motion(const fs::path& file) {
  const auto text = load_text(file, max_motion_bytes);
  return text && digits_after(prefix, *text);
}

Expected<Motion> decode_motion(ByteView bytes) {
  auto motion = decode<Motion>(bytes);
  if (!motion) return failure("is cut short, damaged, or followed by other text: ask for it again");
  const auto cluster = Cluster::from(motion->genesis);
  if (!cluster) return failure("has a bad genesis file ({}): ask for it again", cluster.error().message);
  const auto* delegated = std::get_if<DelegatedMotion>(&motion->matter);
  const Delegation* named =
      delegated != nullptr ? &delegated->under : std::get_if<Delegation>(&motion->matter);
  if (named != nullptr && !named->is_well_formed())
    return failure("has an impossible delegation: ask for it again");
  const std::vector<PublicKey> operators = motion->signers().officers;
  std::size_t lowest_unused = 0;
  for (const auto& [index, signature] : motion->signatures) {
    if (index < lowest_unused || index >= operators.size() ||
        !cluster->verify(operators[index], subject_of(*motion), signature)) {
      return failure("has been changed since operator {} signed it: start again from a new motion", index);
    }
    lowest_unused = index + 1U;
  }
  return motion;
}

Expected<Motion> load_motion(const fs::path& file) {
  const auto contents = load_file(file, max_motion_bytes);
  KEELHOLD_TRY(contents);
  const auto text = as_text(*contents);
  if (!text) return failure("{} is not a motion, since it {}", file.string(), text.error().message);
  const auto digits = digits_after(prefix, *text);
  if (!digits) {
    return failure(
        "{} is not a motion, which begins with {} and has no other text around it: name a file that "
        "--propose wrote",
        file.string(), prefix);
  }
  Bytes bytes(digits->size() / 2);
  if (!from_hex(*digits, bytes)) bytes.clear();
  auto motion = decode_motion(bytes);
  if (!motion) return failure("{} {}", file.string(), motion.error().message);
  const auto* founding = std::get_if<Founding>(&motion->matter);
  if (founding != nullptr && founding->salt() != motion->genesis.salt) {
    return failure("{} has a genesis file that was made for another plan or other images: do not act on it",
                   file.string());
  }
  return motion;
}

Expected<Motion> load_signed_upgrade(const Digest& cluster, const fs::path& file) {
  auto motion = load_motion(file);
  KEELHOLD_TRY(motion);
  const auto* upgrade = std::get_if<Upgrade>(&motion->matter);
  if (upgrade == nullptr || digest_of(motion->genesis) != cluster ||
      upgrade->terms.last.roster.size() != motion->genesis.seats.size())
    return failure("{} is not an upgrade of this cluster", file.string());
  if (motion->missing() > 0)
    return failure("{} more of the operators must sign {}", motion->missing(), file.string());
  return motion;
}

Expected<> store_motion(const Motion& motion, const fs::path& file, IfExists if_exists) {
  return store_file(file, bytes_of(fmt::format("{}{}\n", prefix, to_hex(encode(motion)))), Readers::everyone,
                    if_exists);
}

Expected<> approve_alone(Motion motion, const ClusterDirectory& directory) {
  const Cluster cluster = motion.cluster();
  const auto keys = load_quorum_of_keys(cluster, directory, {});
  KEELHOLD_TRY(keys);
  motion.sign(*keys);
  if (motion.is_founding()) KEELHOLD_TRY(store_motion(motion, directory.founding_motion()));
  return install_approval(cluster, motion.approval(), directory.images());
}

}  // namespace keelhold
