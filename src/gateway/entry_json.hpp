#pragma once

// Verdicts and entries as clients/openapi.yaml promises them. Every 64-bit number is a string, so that
// JavaScript loses no digit.

#include "client/core/payments.hpp"
#include "gateway/json.hpp"
#include "protocol/call.hpp"
#include "protocol/command_result.hpp"
#include "protocol/feed.hpp"
#include "protocol/journal_entry.hpp"

namespace keelhold {

void add_number(JsonObject& json, std::string_view name, u64 value);

// "settled", "pending", "done", "discarded" or "declined".
std::string_view status_of(const CallOperation& operation, Verdict verdict);

// As if the entry's operation had been a call of its own.
CallResult result_in(Position position, const Entry& entry);

// The final answer about one operation of a call.
void add_verdict(JsonObject& json, const CallOperation& operation, const CallResult& result,
                 std::size_t index);
// For a transfer of format 1, exactly as the release of that format gave it.
void add_verdict(JsonObject& json, Position position, const JournalEntry& entry);

// A statement's line. Only the member that made the call has the first side, and so gets its book and id.
void add_statement_line(JsonObject& json, Position position, const Entry& entry);

// All of an event but its sequence number. Either side may be sealed.
void add_entry(JsonObject& json, Position position, const Entry& entry);
// An event of that member's feed. An entry from a later release has the type `unknown`.
void add_event(JsonObject& json, MemberId member, const PageEntry& proved);
// The same for one that has been decoded.
void add_event(JsonObject& json, SequenceNumber sequence, Position position, const Entry& entry);
// Completes the event or statement line at that position, and corrects it if it is a return in doubt.
void add_notes(JsonObject& json, Position position, const EntryNotes& notes);
// Completes the verdict on one of this member's operations, if it has an envelope.
void add_parties(JsonObject& json, Payments& payments, const CallOperation& operation);
// "settled", "rejected" or "expired".
std::string_view status_after(const StatementLine& end_of_offer);
// Turns the verdict on an offer into how it ended.
void add_end_of_offer(JsonObject& json, const StatementLine& end);

void add_listing(JsonObject& json, MemberId member, const Listing& listing);
void add_rights(JsonObject& json, const KeyRights& key);
void add_rights(JsonObject& json, const RightsReading& reading);
void add_member(JsonObject& json, const MemberReading& reading);
void add_availability(JsonObject& json, Amount balance, Amount reserved, AccountState state);
void add_total(JsonObject& json, std::string_view name, u64 count, const Sum& sum);
void add_totals(JsonObject& json, const WindowTotals& totals);
// The reading must have its totals, as read_window() gives it.
void add_window(JsonObject& json, WindowNumber window, const WindowReading& reading);

}  // namespace keelhold
