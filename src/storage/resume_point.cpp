#include "storage/resume_point.hpp"

#include "base/record.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "resumed-at";

}  // namespace

Height ResumePoint::read(Height logged) {
  height_ = logged;
  const auto loaded = load_record<Height>(files_, file_name, 1 * kib);
  is_kept_ = !loaded || loaded->state != RecordState::missing;
  if (loaded) height_ = std::min(logged, loaded->value.value_or(logged));
  return height_;
}

Expected<> ResumePoint::keep() {
  if (std::exchange(is_kept_, true)) return {};
  return write_mirrored(files_, file_name, encode(height_));
}

Expected<> ResumePoint::forget() {
  if (!std::exchange(is_kept_, false)) return {};
  KEELHOLD_TRY(files_.remove(file_name));
  return files_.sync_names();
}

}  // namespace keelhold
