#include "protocol/batch.hpp"

namespace keelhold {
namespace {

[[gnu::flatten]] bool read_gateway_request(codec::Reader& reader, GatewayRequest& request) {
  u8 kind = 0;
  return reader.read(kind) && reader.read(request);
}

// The codec would make the variant's contents anew, and with them two vectors.
bool read_over(codec::Reader& reader, Request& request) {
  static_assert(std::is_same_v<std::variant_alternative_t<0, Request>, GatewayRequest>);
  auto* earlier = std::get_if<GatewayRequest>(&request);
  if (earlier == nullptr || reader.at_end() || reader.rest().front() != 0) return reader.read(request);
  return read_gateway_request(reader, *earlier);
}

}  // namespace

Batch::Batch(const BatchHeader& header, const std::vector<Request>& requests) : BatchHeader(header) {
  encoding_.reserve(encoded_size(header) + encoded_size(requests));
  append_encoded(encoding_, header);
  append_encoded(encoding_, static_cast<u32>(requests.size()));
  entries_.reserve(requests.size());
  for (const Request& request : requests) {
    note(request, encoding_.size());
    append_encoded(encoding_, request);
  }
  digest_ = digest_of_encoding(domain, encoding_);
}

bool Batch::decode_from(codec::Reader& reader) {
  const ByteView start = reader.rest();
  const auto offset = [&] { return start.size() - reader.rest().size(); };
  u32 count = 0;
  if (!reader.read<BatchHeader>(*this) || !reader.read(count)) return false;
  if (count > start.size() || !reader.charge(count * sizeof(Entry))) return false;
  entries_.reserve(count);
  for (Request request; entries_.size() < count;) {
    const std::size_t request_offset = offset();
    if (!read_over(reader, request)) return false;
    note(request, request_offset);
  }
  if (!reader.charge(offset())) return false;
  const ByteView encoding = start.first(offset());
  encoding_.assign(encoding.begin(), encoding.end());
  digest_ = digest_of_encoding(domain, encoding_);
  return true;
}

void Batch::note(const Request& request, std::size_t offset) {
  entries_.push_back({keelhold::request_digest(request), static_cast<u32>(offset)});
  operations_ += operation_count(request);
  needs_version_3_ = needs_version_3_ || keelhold::needs_version_3(request);
}

Request Batch::request(std::size_t index) const {
  Request request;
  read(index, request);
  return request;
}

void Batch::read(std::size_t index, Request& request) const {
  codec::Reader reader(encoding().subspan(entries_[index].offset), SIZE_MAX);
  const bool was_checked = read_over(reader, request);
  KEELHOLD_ASSERT(was_checked);
}

std::vector<Request> Batch::requests() const {
  std::vector<Request> all;
  all.reserve(size());
  for (std::size_t index = 0; index < size(); ++index) all.push_back(request(index));
  return all;
}

}  // namespace keelhold
