#include "ledger/gateways.hpp"

#include <limits>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 word_bits = 64;
constexpr u64 window_words = limits::id_window / word_bits;
static_assert(limits::id_window % word_bits == 0);

// A floor leaps freely through the lower half of the ids. Beyond that it goes no further past the next id
// than a gateway can have waiting, so a thief of its key would need 2^41 orders to use them up.
constexpr TransferId highest_free_floor = TransferId{1} << 63;
constexpr u64 longest_floor_step = u64{1} << 22;

u64 word_of(GatewayId gateway, TransferId id) {
  return gateway * window_words + id % limits::id_window / word_bits;
}

u64 bit_of(TransferId id) {
  return u64{1} << id % word_bits;
}

void add_run(std::vector<IdRun>& runs, IdRun run) {
  if (!runs.empty() && runs.back().first + runs.back().count == run.first) {
    runs.back().count += run.count;
  } else {
    runs.push_back(run);
  }
}

}  // namespace

Gateways::Gateways(const Opening& opening, std::span<const PublicKey> keys) {
  KEELHOLD_ASSERT(keys.size() == opening.gateways);
  for (GatewayId gateway = 0; gateway < opening.gateways; ++gateway) {
    add(gateway % opening.institutions, keys[gateway]);
  }
}

Expected<Gateways> Gateways::restore(u64 count, UnreadPages& unread) {
  if (count > limits::gateways) return failure("the snapshot holds too many gateways");
  auto rows = Rows::restore(count, unread);
  KEELHOLD_TRY(rows);
  auto marks = PagedTable<u64>::restore(count * window_words, unread);
  KEELHOLD_TRY(marks);
  Gateways gateways(std::move(*rows), std::move(*marks));
  for (GatewayId gateway = 0; gateway < count; ++gateway) {
    if (!gateways.has_sound_window(gateway))
      return failure("gateway {} has an impossible id window", gateway);
  }
  return gateways;
}

std::optional<AdmittedGateway> Gateways::find(GatewayId gateway) const {
  if (gateway >= size()) return std::nullopt;
  const Row row = rows_[gateway];
  if (row.revoked) return std::nullopt;
  return AdmittedGateway{.institution = row.institution, .key = row.key};
}

void Gateways::prefetch(GatewayId gateway, TransferId floor) const {
  rows_.prefetch(gateway);
  marks_.prefetch(word_of(gateway, floor));
}

Outcome Gateways::admit(const AdmitGateway& order, Time time) {
  if (order.gateway > size() || order.gateway >= limits::gateways) return Outcome::invalid;
  if (order.gateway == size()) add(order.institution, order.key);
  Row row = rows_[order.gateway];
  // A gateway may look up its old verdicts, so it must never pass to another institution.
  if (row.institution != order.institution) return Outcome::invalid;
  row.key = order.key;
  row.revoked = false;
  // Even under the same key, what was signed before a revocation must not execute after it.
  row.session_token = 0;
  // Not a count: one that `recover` has lost and the operators repeat must not pass for the same admission.
  row.admissions += 1 + static_cast<u64>(time.time_since_epoch().count());
  rows_.set(order.gateway, row);
  return Outcome::ok;
}

Outcome Gateways::revoke(GatewayId gateway) {
  if (gateway >= size()) return Outcome::invalid;
  Row row = rows_[gateway];
  row.revoked = true;
  rows_.set(gateway, row);
  return Outcome::ok;
}

u64 Gateways::read(GatewayId gateway, GatewayField field) const {
  const Row row = rows_[gateway];
  const std::array fields{row.session, row.session_token, row.admissions, row.kept_below, row.last_origin};
  return fields[static_cast<std::size_t>(field)];
}

Outcome Gateways::open_session(GatewayId gateway, const OpenSession& open) {
  Row row = rows_[gateway];
  if (open.number <= row.session) return Outcome::decided_earlier;
  if (open.number - row.session > 1) return Outcome::too_early;
  row.session = open.number;
  row.session_token = open.token;
  rows_.set(gateway, row);
  return Outcome::ok;
}

void Gateways::end_session(GatewayId gateway) {
  Row row = rows_[gateway];
  if (std::exchange(row.session_token, 0) != 0) rows_.set(gateway, row);
}

// A session beyond the last has not ended. `recover` meets such orders, if the opening was on a lost disk.
bool Gateways::has_ended(GatewayId gateway, SessionNumber session) const {
  if (session == no_session) return false;
  const Row row = rows_[gateway];
  return session < row.session || (session == row.session && row.session_token == 0);
}

Outcome Gateways::claim(GatewayId gateway, TransferId id, Origin origin) {
  if (id == 0 || id == std::numeric_limits<TransferId>::max()) return Outcome::too_early;
  Row row = rows_[gateway];
  if (id < row.floor) return Outcome::decided_earlier;
  if (id - row.floor >= limits::id_window) return Outcome::too_early;
  if (is_marked(gateway, id)) return Outcome::decided_earlier;
  flip_mark(gateway, id);
  row.next_id = std::max(row.next_id, id + 1);
  if (origin != 0 && id >= row.kept_below) {
    row.kept_below = id + 1;
    row.last_origin = origin;
  }
  rows_.set(gateway, row);
  return Outcome::ok;
}

std::vector<IdRun> Gateways::raise_floor(GatewayId gateway, TransferId floor) {
  Row row = rows_[gateway];
  if (floor > row.next_id && floor - row.next_id > longest_floor_step)
    floor = std::min(floor, std::max(highest_free_floor, row.next_id + longest_floor_step));
  if (floor <= row.floor) return {};
  std::vector<IdRun> unclaimed;
  // However far the floor moves, this visits at most one window. Gaps go a word at a time, since a gateway
  // can leave a whole window unclaimed with every request.
  const TransferId end = std::min(floor, row.next_id);
  for (TransferId id = row.floor; id < end;) {
    const auto to_mark = static_cast<u64>(std::countr_zero(marks_[word_of(gateway, id)] >> id % word_bits));
    const u64 gap = std::min({to_mark, word_bits - id % word_bits, end - id});
    if (gap == 0) {
      flip_mark(gateway, id++);
    } else {
      add_run(unclaimed, {.first = id, .count = gap});
      id += gap;
    }
  }
  if (floor > row.next_id) add_run(unclaimed, {.first = row.next_id, .count = floor - row.next_id});
  row.floor = floor;
  row.next_id = std::max(row.next_id, floor);
  rows_.set(gateway, row);
  return unclaimed;
}

void Gateways::copy_ahead(double share) {
  rows_.copy_ahead(share);
  marks_.copy_ahead(share);
}

void Gateways::share_into(Snapshot& snapshot) {
  rows_.share_into(snapshot);
  marks_.share_into(snapshot);
}

void Gateways::add(InstitutionId institution, const PublicKey& key) {
  rows_.push_back({.key = key, .institution = institution});
  for (u64 word = 0; word < window_words; ++word) marks_.push_back(0);
}

bool Gateways::is_marked(GatewayId gateway, TransferId id) const {
  return (marks_[word_of(gateway, id)] & bit_of(id)) != 0;
}

void Gateways::flip_mark(GatewayId gateway, TransferId id) {
  const u64 word = word_of(gateway, id);
  marks_.set(word, marks_[word] ^ bit_of(id));
}

bool Gateways::has_sound_window(GatewayId gateway) const {
  const Row row = rows_[gateway];
  if (row.floor == 0 || row.next_id < row.floor || row.next_id - row.floor > limits::id_window) return false;
  if (row.next_id > row.floor && !is_marked(gateway, row.next_id - 1)) return false;
  int strays = 0;
  for (u64 word = 0; word < window_words; ++word) {
    strays += std::popcount(marks_[gateway * window_words + word]);
  }
  for (TransferId id = row.floor; id < row.next_id; ++id) strays -= is_marked(gateway, id) ? 1 : 0;
  return strays == 0;
}

}  // namespace keelhold
