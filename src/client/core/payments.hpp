#pragma once

#include "client/core/envelope.hpp"
#include "client/core/member_directory.hpp"
#include "client/core/offer_watch.hpp"
#include "client/core/returns.hpp"

namespace keelhold {

// A payment by routing number, as its caller thinks of it.
struct PaymentOrder {
  MakePayment payment;  // with no envelope
  Parties parties;      // they must be valid
};

// What is known of the entries of one page beyond what they hold, by their positions.
struct EntryNotes {
  struct Payment {
    MakePayment sent;
    std::optional<Parties> parties;  // nothing if the envelope does not open
    bool may_open_later = false;     // the gateway could not read all its keys
  };

  ReturnDoubts doubts;
  // For each payment by routing number. An answer that ended an offer has that offer's, or nothing if the
  // offer could not be read in time.
  std::map<Position, std::optional<Payment>> payments;
};

// Payments by routing number, over a Gateway:
//
//   payments.seal(order, key_digest(ledger, book, key), deadline, [&](ReadReply<MakePayment> sealed) {
//     payer.pay({.key = key, .operations = {*sealed}}, deadline, [&](PayAnswer answer) {
//       payments.reconcile(order, *sealed, answer);
//       ... and for an offer that was placed, payments.offers().await_end(answer.result.position, ...)
//
// Each `done` runs once, perhaps at once. It must outlive the gateway's last poll.
class Payments {
 public:
  Payments(Runtime& runtime, Gateway& gateway, const Digest& ledger, EnvelopeKeys::Load load_keys)
      : gateway_(gateway),
        keys_(runtime, ledger, std::move(load_keys)),
        directory_(runtime, gateway),
        offers_(runtime, gateway) {}

  // If no member has the routing number, the envelope stays empty, and the ledger declines the payment. Only
  // the ledger can say that, since an earlier attempt may have paid while a member had it.
  void seal(const PaymentOrder& order, const KeyDigest& call, Time deadline, OnRead<MakePayment> done);
  // The same, for a caller that has the listings, and none older than MemberDirectory::max_age.
  ReadReply<MakePayment> seal(const PaymentOrder& order, const KeyDigest& call,
                              const MemberDirectory::Ends& ends);

  // Only a new payment needs an envelope. So if the member's key is lost, and `payer` finds the call's key
  // used, this gives the payment with none. Paying that, and reconcile(), then lead to the first verdict.
  void seal_or_recall(const PaymentOrder& order, BookPayer& payer, const KeyDigest& call, Time deadline,
                      OnRead<MakePayment> done);

  // Whether this member's recorded operation is that order. If its envelope does not open, as after the loss
  // of a key, the rest decides: a caller that is told of a conflict pays again.
  bool is_same(const PaymentOrder& order, const CallOperation& recorded);
  // A retry is sealed anew, and differs once a key has changed. If that is all, this makes `answer` the first
  // verdict, and `sent` what the journal has.
  void reconcile(const PaymentOrder& order, CallOperation& sent, PayAnswer& answer);

  // Checks returns, opens envelopes, and finds the offers that answers ended. It never fails.
  using OnNotes = std::function<void(const EntryNotes& notes)>;
  void read_notes(std::span<const PageEntry> events, Time deadline, OnNotes done);
  void read_notes(std::span<const StatementLine> lines, Time deadline, OnNotes done);

  // Of one that this member has made.
  std::optional<Parties> open(const MakePayment& payment) {
    return keys_.open(gateway_.member().value_or(0), payment);
  }

  // Of one that this member has made or received.
  std::optional<Parties> open(MemberId payer, const MakePayment& payment) {
    return keys_.open(payer, payment);
  }

  bool has_key(const PublicKey& key) { return keys_.has(key); }

  MemberDirectory& directory() { return directory_; }
  OfferWatch& offers() { return offers_; }

 private:
  struct Reading;

  OnDoubts begin_notes(std::span<const StatementLine> lines, Time deadline, OnNotes done);
  std::optional<EntryNotes::Payment> payment_in(Position position, const Entry& entry);
  void find_offers(const std::shared_ptr<Reading>& reading);

  Gateway& gateway_;
  EnvelopeKeys keys_;
  MemberDirectory directory_;
  OfferWatch offers_;
  std::map<Position, EntryNotes::Payment> recent_offers_;  // so that a follower fetches none twice
};

}  // namespace keelhold
