#pragma once

// What the institutions owe one another for a range of the journal.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "protocol/entry.hpp"
#include "protocol/numbering.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// A time marks a place in the journal as a position does, but setting the ledger's time back can move it.
using JournalMark = std::variant<Position, Time>;

struct JournalRange {
  JournalMark from = Position{0};
  JournalMark to = no_position;  // not included
};

// The range will never hold other entries. That is known only of positions: an order to set the ledger's time
// may be on its way, and date later entries before a time that has passed.
bool is_closed(const JournalRange& range, const BlockHeader& header, const Numbering& positions = {});

class NetPositions {
 public:
  // The same money may go to and fro, so 64 bits are too few.
  __extension__ using Sum = __int128;

  struct Flows {
    Sum paid = 0;  // to other institutions
    Sum received = 0;
    Sum within = 0;  // between its own accounts
    Sum funded = 0;  // by the operators, less what they took out

    Sum net() const { return received - paid; }
    bool operator==(const Flows&) const = default;
  };

  using FlowTable = boost::unordered_flat_map<InstitutionId, Flows>;

  explicit NetPositions(JournalRange range) : range_(range) {}

  // The sums of the entries beyond the range, as they are saved.
  struct Remainder {
    struct Row {
      InstitutionId institution = 0;
      std::array<u8, sizeof(Flows)> flows{};
    };

    Position first = 0;
    std::vector<Row> rows;
  };
  Remainder remainder() const;
  // Before any entry, of which the first will be at `next`. The range includes an earlier one's remainder,
  // unless it starts at a date or a later position.
  void resume(const Remainder& earlier, Position next);

  // Consecutive entries, as the replay returns them. The range starts no earlier than the first, or
  // than the remainder.
  void add(Position position, const Entry& entry);

  // The range as positions, as far as the journal has come.
  Position first() const { return first_; }
  Position end() const { return end_; }
  // Of the institutions in whose accounts money moved.
  std::map<InstitutionId, Flows> flows() const { return {flows_.begin(), flows_.end()}; }

 private:
  JournalRange range_;
  bool has_begun_ = false;
  Position first_ = 0;
  Position end_ = 0;
  bool has_ended_ = false;  // the last entry was beyond the range
  FlowTable flows_;
  FlowTable flows_to_date_;  // once the range has ended: from its start to the last entry
};

}  // namespace keelhold
