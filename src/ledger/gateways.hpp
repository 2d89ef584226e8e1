#pragma once

#include "ledger/paged_table.hpp"
#include "protocol/request.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// The ids [first, first + count).
struct IdRun {
  TransferId first = 0;
  u64 count = 0;
};

// Who may send orders, and which of their ids are spent. Every id from 1 up to a gateway's floor is decided;
// of the next limits::id_window ids, those that are marked; and no other.
class Gateways {
 public:
  // Gateway g has keys[g].
  Gateways(const Opening& opening, std::span<const PublicKey> keys);
  // Takes its pages from the front of `unread`. Both are untrusted.
  static Expected<Gateways> restore(u64 count, UnreadPages& unread);

  u64 size() const { return rows_.size(); }
  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> find(GatewayId gateway) const;

  // What an order with this floor will touch first. Any numbers will do.
  void prefetch(GatewayId gateway, TransferId floor) const;

  Outcome admit(const AdmitGateway& order, Time time);
  Outcome revoke(GatewayId gateway);

  // The rest are for known gateways only.

  TransferId next_id(GatewayId gateway) const { return rows_[gateway].next_id; }

  u64 read(GatewayId gateway, GatewayField field) const;

  // `ok`, or decided_earlier or too_early if the number is not the next.
  Outcome open_session(GatewayId gateway, const OpenSession& open);
  void end_session(GatewayId gateway);
  bool has_ended(GatewayId gateway, SessionNumber session) const;

  // `ok` at most once for an id, and the caller must then journal a verdict. Otherwise decided_earlier or
  // too_early. No window ever holds id 0, which no entry decides, or the highest id, which has no next.
  Outcome claim(GatewayId gateway, TransferId id, Origin origin);

  // Returns each longest run of unclaimed ids that the floor passes, which the caller must journal as void.
  std::vector<IdRun> raise_floor(GatewayId gateway, TransferId floor);

  std::size_t page_count() const { return rows_.page_count() + marks_.page_count(); }
  void copy_ahead(double share);
  void share_into(Snapshot& snapshot);

 private:
  struct Row {
    static constexpr std::size_t encoded_bytes = 93;

    PublicKey key{};
    InstitutionId institution = 0;
    bool revoked = false;
    TransferId floor = 1;
    TransferId next_id = 1;  // above every marked id, and not below the floor
    // GatewayField says what these are. The last three follow from the journal, so they outlive `recover`.
    SessionNumber session = ended_session;
    u64 session_token = 0;
    u64 admissions = 0;
    TransferId kept_below = 0;
    Origin last_origin = 0;
  };
  using Rows = PagedTable<Row, Row::encoded_bytes>;

  Gateways(Rows rows, PagedTable<u64> marks) : rows_(std::move(rows)), marks_(std::move(marks)) {}

  void add(InstitutionId institution, const PublicKey& key);
  bool is_marked(GatewayId gateway, TransferId id) const;
  void flip_mark(GatewayId gateway, TransferId id);
  bool has_sound_window(GatewayId gateway) const;

  Rows rows_;
  PagedTable<u64> marks_;  // for each gateway a ring of id_window bits, clear outside [floor, next_id)
};

}  // namespace keelhold
