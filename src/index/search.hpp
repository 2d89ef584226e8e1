#pragma once

#include "index/back_office.hpp"

namespace keelhold {

// An event must meet all that is given.
struct EventFilter {
  std::optional<Reference> reference;
  std::optional<std::string> end_to_end_id;
  std::optional<std::string> customer;
  std::optional<Position> original;
  std::optional<Amount> amount;
  std::optional<AccountId> account;
  std::optional<GatewayId> signer;
  bool is_open_hold = false;
  Period period;
};

struct Search {
  EventFilter filter;
  std::size_t limit = 0;
  std::optional<std::string> cursor;
};

struct FoundEvents {
  struct Hit {
    PageEntry event;
    std::optional<PageEntry> end;    // of a hold
    std::vector<PageEntry> returns;  // of a payment, or of the capture that ended a hold
    bool has_more_returns = false;
  };

  MemberId member = 0;
  std::vector<Hit> hits;  // newest first
  EntryNotes notes;
  SequenceNumber complete_to = 0;
  u64 unreadable = 0;  // payments that may be the customer's, whose envelopes do not open
  std::optional<Time> feed_began;
  std::optional<std::string> next_cursor;
};

// Every event in the answer has just been proved. A page may be short, or empty, and still have a cursor.
OrProblem<FoundEvents> find_events(BackOffice& office, const Search& search, const Patience& patience);

// As `GET /v1/entries` has it.
JsonObject to_json(const FoundEvents& found);

}  // namespace keelhold
