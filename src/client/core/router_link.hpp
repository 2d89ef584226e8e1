#pragma once

#include <list>

#include "client/core/gateway_tracer.hpp"
#include "client/core/ledger_link.hpp"
#include "client/core/replies.hpp"
#include "client/core/ring_window.hpp"
#include "client/core/router.hpp"
#include "client/core/tagger.hpp"

namespace keelhold {

// False once nobody waits for the answer.
using IsWanted = std::function<bool()>;

struct PageRequest {
  PageStart start;
  u16 count = 1;       // of entries, or of a book's ids. They must all exist, unless it waits
  bool waits = false;  // until there is an entry, and then gets those that there are
  // Gets entries that have passed check_page() under attested headers, and may move them. The proof and the
  // header are those of the last part in which they came.
  std::function<void(EntryPage& page)> done;
  IsWanted is_wanted;
  // If given, it runs whenever a door says that it has nothing. That proves nothing.
  std::function<void()> on_empty;
  bool is_urgent = false;
};

// Signs one gateway's commands and queries, sends them through its Router, and checks what comes back. It
// never gives up on what is still wanted, and never calls back before the call has returned.
class RouterLink final : public LedgerLink {
 public:
  RouterLink(GatewayId id, const SigningKey& key, Trust& trust, Runtime& runtime, DoorLinks& links);

  const Numbering& positions() const override { return trust_.cluster().positions(); }
  bool has_room() const override { return ring_window_.has_room() && has_room_in_router(); }
  void send(u64 admissions, const CommandBody& body, OnResult done, GivesUp gives_up) override;
  void fetch(const BookAfter& start, u16 count, OnPage done) override;
  void fetch_while_wanted(const BookAfter& start, u16 count, OnPage done, GivesUp gives_up) override;
  void fetch_urgently(const BookAfter& start, u16 count, OnPage done) override;

  bool has_room_to_read();
  // 1 to 1,000 reads. They never share a command with a payment, which doors may refuse for hours.
  void read(std::vector<LedgerRead> reads, OnRead<Readings> done, IsWanted is_wanted);
  // Needs member().
  void fetch(PageRequest request);

  GatewayId id() const { return id_; }
  // Known once a command with no call in it has executed.
  std::optional<MemberId> member() const { return member_; }
  Router& router() { return router_; }
  const Router& router() const { return router_; }
  GatewayTracer& tracer() { return tracer_; }
  const GatewayTracer& tracer() const { return tracer_; }

  // As far as there is room.
  void send_reads();
  Time poll();

 private:
  struct WaitingRead {
    std::vector<LedgerRead> reads;
    // The result has only its own reads, and none unless the command executed.
    std::function<void(GatewayResult result, const VerifiedHeader& attested)> done;
    IsWanted is_wanted;
  };

  bool has_room_in_router() const { return router_.has_room() && !router_.is_backed_up(); }
  void send_read_command();
  Request sign(u64 admissions, const CommandBody& body);

  GatewayId id_;
  SigningKey key_;
  Trust& trust_;
  Runtime& runtime_;
  Tagger tagger_;
  GatewayTracer tracer_{runtime_};
  Router router_;
  RingWindow ring_window_;
  std::optional<MemberId> member_;
  std::list<WaitingRead> reads_;
};

}  // namespace keelhold
