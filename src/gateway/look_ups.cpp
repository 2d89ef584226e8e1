// The endpoints that take a transfer's id.

#include "base/overloaded.hpp"
#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

// Nothing if the id is void. That proves nothing about a payment: a recovery may have lost it, and its key
// may have been paid again under another id.
std::optional<FinalVerdict> verdict_at(const PlacedEntry& placed) {
  if (const auto* old = std::get_if<JournalEntry>(&placed.entry)) {
    if (!is_gateways_payment(old->kind)) return std::nullopt;
    return OldEntry{placed.position, *old};
  }
  const auto entry = decode_view(std::get<EntryView>(placed.entry));
  const auto operation = entry ? operation_of(*entry) : std::nullopt;
  if (!operation) return std::nullopt;
  return CallVerdict{*operation, result_in(placed.position, *entry)};
}

// For a name that no entry bears by itself.
void find_by_key(const Exchange& exchange, const Book& book, const OnVerdict& done) {
  const TransferName name = exchange.name;
  const auto in_new_journal = [&book, &gateway = exchange.backend.gateway, name, deadline = exchange.deadline,
                               done](const FoundVerdict& if_absent) {
    if (name.check == 0) return done(if_absent);
    book.payer.find(name.key_prefix(), deadline, [=, &gateway](const ReadReply<RecordedCall>& call) {
      if (call) return done(verdict_in(*call, name.index_in(*call)));
      if (call.error() == ReadError::not_found) return done(if_absent);
      done(tl::unexpected(problem_of(call.error(), gateway.trouble())));
    });
  };
  if (!book.upgraded) return in_new_journal(std::nullopt);
  book.upgraded->look_up(name, exchange.deadline, done, in_new_journal);
}

void with_book(const Exchange& exchange, const OnVerdict& done, std::function<void(const Book&)> use) {
  exchange.backend.books.open(*exchange.book, exchange.deadline,
                              [done, use = std::move(use)](const auto& book) {
                                if (!book) return done(tl::unexpected(book.error()));
                                use(**book);
                              });
}

void find_by_id(const Exchange& exchange, const OnVerdict& done) {
  const TransferName name = exchange.name;
  const auto take = [=](const ReadReply<PlacedEntry>& placed) {
    if (!placed && placed.error() == ReadError::not_found)
      return done(problem(problems::not_found,
                          fmt::format("The book has no verdict with id {} so far.", name.number)));
    if (!placed) return done(tl::unexpected(problem_of(placed.error(), exchange.backend.gateway.trouble())));
    const auto verdict = verdict_at(*placed);
    const auto* old = verdict ? std::get_if<OldEntry>(&*verdict) : nullptr;
    const bool is_named = name.check == 0 || (old != nullptr && old->entry.origin == name.check);
    // A recovery may have executed a discarded payment under an earlier id, which only the outbox knows.
    if (is_named && (old == nullptr || !is_old_discard(old->entry))) return done(verdict);
    with_book(exchange, done, [=](const Book& book) { find_by_key(exchange, book, done); });
  };
  exchange.backend.gateway.look_up(*exchange.book, name.number, exchange.deadline, take);
}

void find_verdict(const Exchange& exchange, const OnVerdict& done) {
  if (exchange.name.check == 0) return find_by_id(exchange, done);
  with_book(exchange, done, [=](const Book& book) {
    if (exchange.name.number <= book.payer.book()->format1.last_id) return find_by_id(exchange, done);
    find_by_key(exchange, book, done);
  });
}

std::optional<TransferId> id_of(const FinalVerdict& verdict) {
  using Id = std::optional<TransferId>;
  return std::visit(Overloaded{[](const OldEntry& old) { return Id(old.entry.id); },
                               [](const UnpaidRest& /*rest*/) { return Id(); },
                               [](const CallVerdict& one) { return Id(one.result.id + one.index); }},
                    verdict);
}

}  // namespace

void get_transfer(const HttpRequest& /*request*/, Exchange exchange) {
  find_verdict(exchange, [exchange](const FoundVerdict& found) {
    if (!found && found.error().type.status != problems::unavailable.status)
      return exchange.respond(refusal(found.error()));
    JsonObject body = new_json_object();
    if (found && *found) {
      add_verdict(body, **found);
      if (const auto* call = std::get_if<CallVerdict>(&**found))
        add_parties(body, exchange.backend.payments, call->operation);
      return exchange.respond(json_response(body));
    }
    add_unknown(body, exchange.name,
                found ? "no verdict was found under this id" : exchange.backend.gateway.trouble());
    exchange.respond(unknown_response(body));
  });
}

void get_receipt(const HttpRequest& /*request*/, Exchange exchange) {
  find_verdict(exchange, [exchange](const FoundVerdict& found) {
    Backend& backend = exchange.backend;
    if (!found) return exchange.respond(refusal(found.error()));
    const auto id = *found ? id_of(**found) : std::nullopt;
    if (!id) {
      return exchange.respond(
          refusal({problems::not_found, "That id has no verdict so far. If it is under way, ask again."}));
    }
    backend.gateway.receipt(
        *exchange.book, *id, exchange.deadline, [exchange](const ReadReply<Receipt>& receipt) {
          exchange.respond(receipt ? receipt_response(*receipt) : exchange.backend.failed(receipt.error()));
        });
  });
}

}  // namespace keelhold
