#include "bench/row_queue.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "bench/write_all.hpp"

namespace keelhold::bench {
namespace {

constexpr std::size_t rows_per_read = 1024;

}  // namespace

Expected<std::pair<RowWriter, RowReader>> make_row_queue() {
  Descriptor file(::memfd_create("rows", MFD_CLOEXEC));
  Descriptor same_file(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  std::array<int, 2> ends{};
  if (!file || !same_file || ::pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0)
    return system_failure("cannot make a queue for rows");
  return std::pair(RowWriter(std::move(file), Descriptor(ends[1])),
                   RowReader(std::move(same_file), Descriptor(ends[0])));
}

Expected<> RowWriter::write(std::span<const Row> rows) {
  if (rows.empty()) return {};
  KEELHOLD_TRY(write_all(file_, {reinterpret_cast<const u8*>(rows.data()), rows.size_bytes()}, "rows"));
  // A full pipe has said all that there is to say.
  if (::write(pipe_.get(), "", 1) < 0 && errno != EAGAIN)
    return system_failure("cannot write to a load process");
  return {};
}

Expected<> RowReader::on_readable() {
  std::array<u8, 4 * kib> ignored;
  const ssize_t count = ::read(pipe_.get(), ignored.data(), ignored.size());
  if (count < 0 && errno != EAGAIN) return system_failure("cannot read rows");
  may_have_more_ = true;
  is_closed_ = count == 0;
  return {};
}

Expected<> RowReader::read(std::deque<Row>& rows) {
  if (!may_have_more_) return {};
  std::array<Row, rows_per_read> next;
  const ssize_t bytes = ::pread(file_.get(), next.data(), sizeof next, static_cast<off_t>(offset_));
  if (bytes < 0) return system_failure("cannot read rows");
  // A row that is half written is read again after the writer's next word.
  const std::size_t count = static_cast<std::size_t>(bytes) / sizeof(Row);
  rows.insert(rows.end(), next.begin(), next.begin() + count);
  may_have_more_ = count == next.size();
  offset_ += count * sizeof(Row);
  // Only saves memory, so it may fail.
  ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(offset_));
  return {};
}

}  // namespace keelhold::bench
