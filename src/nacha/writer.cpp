#include "nacha/writer.hpp"

#include <utility>

namespace keelhold::nacha {
namespace {

std::string control_record(char type, const ControlFields& fields, const Totals& totals) {
  std::string control = blank_record(type);
  fields.records.put(control, totals.records);
  fields.hash.put(control, totals.hash);
  fields.debits.put(control, totals.debits);
  fields.credits.put(control, totals.credits);
  return control;
}

}  // namespace

void Writer::append(Record record) {
  text_ += record;
  text_ += '\n';
}

void Writer::add(Record batch, std::string_view entry) {
  const std::string_view trace = detail::trace.text(entry);
  const bool is_full =
      in_batch_.records + entry.size() / record_size >= batch_control::totals.records.limit();
  if (batch != batch_ || (!trace.empty() && trace <= last_trace_) || is_full) {
    end_batch();
    batch_ = batch;
    std::string numbered = batch_;
    batch_header::number.put(numbered, ++batches_);
    append(numbered);
  }
  last_trace_ = trace;
  in_batch_.add(entry);
  file_.add(entry);
  for (; !entry.empty(); entry.remove_prefix(record_size)) append(entry.substr(0, record_size));
}

void Writer::end_batch() {
  if (batch_.empty()) return;
  std::string control = control_record('8', batch_control::totals, std::exchange(in_batch_, {}));
  batch_control::service.put(control, batch_header::service.in(batch_));
  batch_control::company.put(control, batch_header::company.in(batch_));
  batch_control::bank.put(control, batch_header::bank.in(batch_));
  batch_control::number.put(control, batches_);
  append(control);
  batch_.clear();
}

Expected<std::string> Writer::finish() && {
  end_batch();
  const u64 records = text_.size() / (record_size + 1) + 1;
  if (records > max_records) return failure("the file would have over {} records", max_records);
  std::string control = control_record('9', file_control::totals, file_);
  file_control::batches.put(control, batches_);
  file_control::blocks.put(control, blocks_for(records));
  append(control);
  for (u64 padded = records; padded % records_per_block != 0; ++padded) append(std::string(record_size, '9'));
  return std::move(text_);
}

}  // namespace keelhold::nacha
