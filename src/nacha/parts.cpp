#include "nacha/parts.hpp"

#include <cctype>

#include "client/text_forms.hpp"
#include "payroll/lasting_keys.hpp"

namespace keelhold::nacha {
namespace {

constexpr std::size_t fingerprint_bytes = 4;

std::string name_of(Record header) {
  // Writers pad a routing number there with a space or with a zero.
  std::string_view origin = file_header::origin.text(header);
  origin.remove_prefix(std::min(origin.find_first_not_of('0'), origin.size()));
  // The format has only capitals and digits here, so a small letter names no other file.
  std::string modifier(file_header::modifier.text(header));
  for (char& letter : modifier) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  return fmt::format("{}/{}/{}/{}", origin, file_header::date.in(header), file_header::time.text(header),
                     modifier);
}

// It leaves out account numbers and names, which a seat could find by trying them.
std::string fingerprint_of(const std::string& name, const File& file) {
  std::string fields = name;
  for (const FileEntry& entry : file.entries()) {
    for (const Field& field : {detail::code, detail::routing, detail::amount, detail::trace})
      fields += field.in(entry.records);
    if (entry.kind == EntryKind::returned) fields += addenda::original_trace.in(entry.addenda());
  }
  return to_hex(ByteView(sha256({bytes_of(fields)})).first(fingerprint_bytes));
}

}  // namespace

Parts::Parts(const File& file)
    : file_(file), name_(name_of(file.header())), fingerprint_(fingerprint_of(name_, file)) {}

std::string Parts::key_of(std::size_t part) const {
  return dated_key_for(fmt::format("nacha/{}/{}", name_, part), not_before());
}

Reference Parts::reference_of(std::size_t entry) const {
  Reference reference{};
  fmt::format_to_n(reference.begin(), reference.size(), "{}-{:07}", fingerprint_, entry + 1);
  return reference;
}

std::optional<std::size_t> Parts::entry_of(const Reference& reference) const {
  const std::string_view text(reinterpret_cast<const char*>(reference.data()), reference.size());
  const u64 number = parse_whole_number(text.substr(fingerprint_.size() + 1)).value_or(0);
  if (!text.starts_with(fingerprint_) || number == 0 || number > file_.entries().size()) return std::nullopt;
  return number - 1;
}

}  // namespace keelhold::nacha
