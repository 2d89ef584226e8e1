#pragma once

// What paying a file and exporting one need of the cluster. Everything here blocks.

#include "client/acting_gateway.hpp"

namespace keelhold::nacha {

struct Failure {
  enum class Kind : u8 {
    refused,   // nothing was sent, and only a change will help
    no_right,  // the signing key may not pay
    unknown,   // some of the file may have been paid
    unread,    // for the reason in `error`; nothing was sent
  };

  Kind kind = Kind::refused;
  std::string why;  // for `unread` and `unknown`, the gateway's trouble
  ReadError error = ReadError::unavailable;
};

template <class T = void>
using Outcome = tl::expected<T, Failure>;

template <class... Args>
tl::unexpected<Failure> refuse(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Failure{.why = fmt::format(format, std::forward<Args>(args)...)});
}

class Session {
 public:
  // `timeout` is for the cluster's silence. Once `is_stopped` says so, every wait fails.
  Session(
      ActingGateway& acting, Duration timeout, std::function<bool()> is_stopped = [] { return false; })
      : acting_(acting), timeout_(timeout), is_stopped_(std::move(is_stopped)) {}

  ActingGateway& acting() { return acting_; }
  Time now() { return acting_.client.now(); }
  Time deadline() { return now() + timeout_; }
  tl::unexpected<Failure> unread(ReadError error) const {
    return tl::unexpected(Failure{Failure::Kind::unread, acting_.gateway.trouble(), error});
  }

  // Runs the gateway for up to one timeout.
  bool wait(const std::function<bool()>& is_done);
  Outcome<Readings> read(std::vector<LedgerRead> reads);

  // The next four need this. It reads the listings, unless those that it has are recent enough to seal for.
  Outcome<> read_listings();
  const ListingReading& own() const { return *of_member(acting_.gateway.member().value_or(0)); }
  // Null unless it is listed.
  const ListingReading* of_member(MemberId member) const;
  const ListingReading* of_routing(RoutingNumber routing) const;
  // Whether it is a payment by routing number that has settled in this member's inbox.
  bool is_incoming(const Entry& entry) const;

  // The member's events in (after, last], in order. They must exist.
  using OnEvent = std::function<void(SequenceNumber sequence, const PageEntry& event)>;
  Outcome<> read_feed(SequenceNumber after, SequenceNumber last, const OnEvent& on_event);

 private:
  ActingGateway& acting_;
  Duration timeout_;
  std::function<bool()> is_stopped_;
  std::map<MemberId, ListingReading> listings_;
  std::map<RoutingNumber, MemberId> members_;
  Time listings_due_;
};

}  // namespace keelhold::nacha
