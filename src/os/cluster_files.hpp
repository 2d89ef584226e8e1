#pragma once

// The small files that programs are started with.

#include <filesystem>

#include "protocol/genesis.hpp"

namespace keelhold {

Expected<Bytes> load_file(const std::filesystem::path& path, std::size_t max_bytes);
// For a file that a person writes or passes on. See as_text().
Expected<std::string> load_text(const std::filesystem::path& path, std::size_t max_bytes);

enum class Readers : u8 { owner, everyone };
enum class IfExists : u8 { replace, fail };

// Whatever the umask was when it was made.
Expected<> let_everyone_enter(const std::filesystem::path& directory);

// Creates missing directories, which the same readers may enter. After a power cut the file holds all of
// `bytes`, or what it held before. Of writers that race, one wins whole. With IfExists::fail, the others
// fail.
Expected<> store_file(const std::filesystem::path& path, ByteView bytes, Readers readers,
                      IfExists if_exists = IfExists::replace);

// Once a warden has been replaced, the operators' signed list may lie beside the genesis file, under this
// name.
inline constexpr const char* warden_list_name = "warden-list";

// Empty if there is no such file. Its signatures are not checked.
Expected<SignedWardenList> load_warden_list(const std::filesystem::path& directory);

// Likewise, once the root has signed a list of addresses.
inline constexpr const char* address_list_name = "address-list";
Expected<SignedAddressList> load_address_list(const std::filesystem::path& directory);

// While this file is beside a genesis file, load_cluster() refuses that cluster. Its signatures are checked
// when it is put there: whoever could plant one could replace the genesis file as well.
std::filesystem::path withdrawal_file(const std::filesystem::path& directory, const Digest& cluster);
Expected<> check_not_withdrawn(const std::filesystem::path& directory, const Digest& cluster);

Expected<Cluster> load_cluster(const std::filesystem::path& genesis_file);

// A key file holds 32-byte seeds back to back.
Expected<std::vector<KeySeed>> load_key_seeds(const std::filesystem::path& path);
Expected<SigningKey> load_key(const std::filesystem::path& path, std::size_t index = 0);
Expected<> store_key_seeds(const std::filesystem::path& path, std::span<const KeySeed> seeds,
                           IfExists if_exists = IfExists::fail);

// "127.0.0.1:7000" or "[::1]:7000"
Expected<Address> parse_address(std::string_view text);

}  // namespace keelhold
