#include "nacha/earlier_runs.hpp"

#include <algorithm>
#include <map>

namespace keelhold::nacha {
namespace {

std::string likeness_of(const FileEntry& entry) {
  std::string fields(batch_header::company.in(entry.batch));
  fields += batch_header::effective.in(entry.batch);
  for (const Field& field : {detail::code, detail::routing, detail::account, detail::amount, detail::trace})
    fields += field.in(entry.records);
  return fields;
}

// A file of returns has the origin and the destination the other way round.
bool has_header_of(const File& file, const File& output) {
  const auto is_same = [&](const Field& field) {
    return field.in(file.header()) == field.in(output.header());
  };
  const std::string_view origin = file_header::origin.in(file.header());
  return std::ranges::all_of(std::array{file_header::date, file_header::time, file_header::modifier},
                             is_same) &&
         (is_same(file_header::origin) || origin == file_header::destination.in(output.header()));
}

// returns_file() numbers each return by its credit's place.
std::optional<std::size_t> credit_returned_by(const FileEntry& back, const File& file) {
  const u64 number = detail::trace_sequence.number(back.records).value_or(0);
  if (back.kind != EntryKind::returned || number == 0 || number > file.entries().size()) return std::nullopt;
  const FileEntry& credit = file.entries()[number - 1];
  const bool is_its_return =
      credit.kind == EntryKind::credit && credit.amount() == back.amount() &&
      detail::account.in(credit.records) == detail::account.in(back.records) &&
      detail::bank.in(credit.records) == addenda::original_bank.in(back.addenda()) &&
      detail::trace.number(credit.records).value_or(0) == addenda::original_trace.number(back.addenda());
  return is_its_return ? std::optional(number - 1) : std::nullopt;
}

tl::unexpected<Failure> contradiction(std::size_t line) {
  return refuse("line {} of an earlier file is no entry that a run of this file has left unpaid", line);
}

}  // namespace

Outcome<Time> lost_until(Session& session, SequenceNumber events) {
  const Cluster& cluster = session.acting().client.trust().cluster();
  const auto& descent = cluster.genesis().descent;
  if (!descent || cluster.positions().leaps.empty()) return Time{};
  const Position leap = cluster.positions().leaps.back().number;
  const Time date = descent->renumbering.date;
  if (date != Time{} && date <= session.now()) return date;
  // The leap has no date, or one from a wrong clock. The member's first event after it will do.
  Time until = session.now();
  for (SequenceNumber after = 0, last = events; after < last;) {
    const SequenceNumber middle = after + (last - after) / 2;
    auto read =
        session.read_feed(middle, middle + 1, [&](SequenceNumber /*sequence*/, const PageEntry& event) {
          if (event.position < leap || event.view.head.type == static_cast<u8>(EntryType::void_ids)) {
            after = middle + 1;
          } else {
            last = middle;
            until = event.view.head.time;
          }
        });
    if (!read) return tl::unexpected(read.error());
  }
  return until;
}

Outcome<HandedOn> find_handed_on(const File& file, std::span<const Fate> fates,
                                 std::span<const File> earlier) {
  HandedOn found;
  std::multimap<std::string, std::size_t> rest;  // to their lines
  for (const File& output : earlier) {
    if (!has_header_of(file, output))
      return refuse("an earlier file has another origin, date, time or modifier, so it is not of this file");
    std::multimap<std::string, std::size_t> own;
    for (const FileEntry& entry : output.entries()) {
      const auto index = credit_returned_by(entry, file);
      if (!index) {
        own.emplace(likeness_of(entry), entry.line);
        continue;
      }
      if (fates[*index].status != Status::unpaid && fates[*index].status != Status::declined)
        return contradiction(entry.line);
      found.returned.insert(*index);
    }
    if (!own.empty() && !rest.empty())
      return refuse("two earlier files are a rest: give the one that was handed on");
    rest.merge(own);
  }
  // Of equal entries, those that the journal has left out come first.
  for (const Status status : {Status::rest, Status::unpaid}) {
    for (std::size_t index = 0; index < fates.size() && !rest.empty(); ++index) {
      if (fates[index].status != status || found.returned.contains(index)) continue;
      if (rest.extract(likeness_of(file.entries()[index]))) found.rest.insert(index);
    }
  }
  if (!rest.empty()) return contradiction(rest.begin()->second);
  return found;
}

}  // namespace keelhold::nacha
