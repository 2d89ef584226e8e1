#include "warden/shell/address_files.hpp"

#include "os/cluster_files.hpp"

namespace keelhold {

AddressFiles::AddressFiles(Warden& warden, Runtime& runtime, std::filesystem::path beside_genesis,
                           std::filesystem::path home)
    : warden_(warden), runtime_(runtime), beside_genesis_(std::move(beside_genesis)), home_(std::move(home)) {
  take_up(home_);
}

void AddressFiles::take_up(const std::filesystem::path& directory) {
  const auto found = load_address_list(directory);
  std::string trouble = found ? "" : found.error().message;
  if (found && !warden_.learn(*found))
    trouble =
        fmt::format("{} is not signed by this cluster's operators", (directory / address_list_name).string());
  if (trouble != std::exchange(trouble_, trouble) && !trouble.empty()) runtime_.warn("{}", trouble);
}

void AddressFiles::poll() {
  take_up(beside_genesis_);
  const u64 number = warden_.addresses().list.number;
  if (is_saving_ || number == saved_) return;
  is_saving_ = true;
  const bool is_news = std::exchange(announced_, number) != number;
  if (is_news) runtime_.info("address list {} is in force", number);
  runtime_.run(
      Queue::bulk_write,
      [file = home_ / address_list_name, bytes = encode(warden_.addresses())] {
        return store_file(file, bytes, Readers::everyone);
      },
      [this, number, is_news](const Expected<>& outcome) {
        is_saving_ = false;
        if (outcome) saved_ = number;
        if (!outcome && is_news)
          runtime_.warn("cannot save the list of addresses: {}", outcome.error().message);
      });
}

}  // namespace keelhold
