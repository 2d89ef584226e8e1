#include "nacha/report.hpp"

#include <algorithm>

#include "nacha/payments.hpp"
#include "nacha/writer.hpp"

namespace keelhold::nacha {

std::string_view to_string(Status status) {
  constexpr auto names =
      std::to_array<std::string_view>({"paid", "already_paid", "declined", "rest", "offset", "unpaid"});
  return names.at(static_cast<std::size_t>(status));
}

// It keeps the file's header, so the operator refuses a second copy, or the whole file after it.
Expected<std::string> rest_file(const File& file, const Report& report) {
  Writer writer(file.header());
  for (std::size_t index = 0; index < report.fates.size(); ++index) {
    const FileEntry& entry = file.entries()[index];
    if (report.fates[index].status == Status::rest) writer.add(entry.batch, entry.records);
  }
  return std::move(writer).finish();
}

Expected<std::string> returns_file(const File& file, const Report& report) {
  const std::vector<FileEntry>& entries = file.entries();
  std::vector<std::size_t> declined;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (report.fates[index].status == Status::declined && entries[index].kind == EntryKind::credit &&
        !report.returned_earlier.contains(index))
      declined.push_back(index);
  }
  // A batch of returns is from one bank.
  std::ranges::sort(declined, {}, [&](std::size_t index) {
    return std::tuple(entries[index].batch.data(), entries[index].routing(), index);
  });
  std::string header(file.header());
  for (const auto& [one, other] : {std::pair(file_header::origin, file_header::destination),
                                   std::pair(file_header::origin_name, file_header::destination_name)}) {
    one.put(header, other.in(file.header()));
    other.put(header, one.in(file.header()));
  }
  Writer writer(header);
  for (const std::size_t index : declined) {
    const FileEntry& entry = entries[index];
    const NewEntry back =
        return_of(entry.batch, entry.records, code_of_decline(report.fates[index].verdict), index + 1);
    writer.add(back.batch, back.records);
  }
  return std::move(writer).finish();
}

std::string explain_stop(const Report& report) {
  const auto count = [&](Status status) { return std::ranges::count(report.fates, status, &Fate::status); };
  return fmt::format(
      "the run stopped at a decline for {}: {} entries are paid, {} are declined for good, and {} were not "
      "sent. Pay the same file again once the member can pay those",
      to_string(report.stopped_by.value_or(Verdict::ok)), count(Status::paid) + count(Status::already_paid),
      count(Status::declined), count(Status::unpaid));
}

}  // namespace keelhold::nacha
