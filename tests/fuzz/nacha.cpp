// NACHA files, which come from originators.

#include <algorithm>

#include "fuzz/targets.hpp"
#include "nacha/parts.hpp"
#include "nacha/payments.hpp"
#include "nacha/report.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::fuzz {
namespace {

// Whatever is accepted can be paid, and all that is written of it is accepted too.
void run_nacha(ByteView input) {
  const auto file = nacha::File::read(input);
  if (!file) return;
  const nacha::Parts parts(*file);
  const Listing payer{.routing = 121042882};
  for (std::size_t index = 0; const nacha::FileEntry& entry : file->entries()) {
    const Reference reference = parts.reference_of(index);
    KEELHOLD_ASSERT(parts.entry_of(reference) == index++);
    if (entry.kind != nacha::EntryKind::credit) continue;
    const PaymentOrder order = nacha::order_for(entry, 0, reference);
    KEELHOLD_ASSERT(are_valid(order.parties) && is_well_formed(Call{.operations = {order.payment}}));
    KEELHOLD_ASSERT(nacha::entry_for({order.payment, order.parties, payer, file->created()}).has_value());
  }
  nacha::Report report{.fates = std::vector(file->entries().size(), nacha::Fate{nacha::Status::rest})};
  const auto rest = nacha::File::read(bytes_of(nacha::rest_file(*file, report).value()));
  KEELHOLD_ASSERT(rest && std::ranges::equal(rest->entries(), file->entries(), {}, &nacha::FileEntry::records,
                                             &nacha::FileEntry::records));
  std::ranges::fill(report.fates, nacha::Fate{nacha::Status::declined, Verdict::credit_closed});
  KEELHOLD_ASSERT(!nacha::returns_file(*file, report).value().empty());
}

std::vector<Bytes> nacha_examples() {
  std::vector<Bytes> all;
  for (const char* name : {"payroll.ach", "returns.ach"}) {
    all.push_back(load_file(std::filesystem::path(NACHA_FIXTURES) / name, mib).value());
    KEELHOLD_ASSERT(nacha::File::read(all.back()).has_value());
  }
  return all;
}

}  // namespace

Target nacha_target() {
  return {"nacha", run_nacha, nacha_examples};
}

}  // namespace keelhold::fuzz
