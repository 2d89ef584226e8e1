#pragma once

#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// Where an S3 bucket is, and the key to it. Nothing is taken from the environment or from any default.
struct BucketConfig {
  std::string endpoint;  // "https://host:port"
  std::string region;
  std::string bucket;
  std::string access_key;
  std::string secret_key;
  std::filesystem::path ca_file;  // empty for the system's authorities
  std::string session_token;      // of a key that expires, and otherwise empty
};

// Wherever a store is named, a path that ends in .toml is a bucket's file. Any other is a directory.
inline bool is_bucket_file(const std::filesystem::path& store) {
  return store.extension() == ".toml";
}

Expected<BucketConfig> load_bucket_config(const std::filesystem::path& file);

}  // namespace keelhold
