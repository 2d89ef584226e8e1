#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "vault/shell/bucket_config.hpp"

namespace keelhold {

struct S3Request {
  std::string method = "GET";
  std::string key;  // empty for the bucket itself. It needs no escaping
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  ByteView body;
  u64 expected_bytes = 0;  // of the reply, if it may be longer than a listing
};

struct S3Reply {
  long status = 0;
  Bytes body;
  std::optional<u64> object_bytes;  // if a Content-Range says so

  bool is_ok() const { return status / 100 == 2; }
  // Such as "NoSuchKey". Empty if the reply names none.
  std::string code() const;
  // "the S3 service answers 403 AccessDenied"
  std::string describe() const;
};

// Signed requests to one bucket at one endpoint. It follows no redirect and uses no proxy. Any thread may
// call it, and each keeps a connection of its own.
class S3Client {
 public:
  // `timeout` is for a request that carries little. A long one gets more.
  S3Client(BucketConfig config, std::chrono::milliseconds timeout);

  const BucketConfig& config() const { return config_; }

  // Fails, as unreadable, unless a whole reply comes in time. What fails quickly is tried again twice.
  Expected<S3Reply> send(const S3Request& request);

 private:
  Expected<S3Reply> send_once(const S3Request& request);

  BucketConfig config_;
  std::chrono::milliseconds timeout_;
  std::atomic<std::chrono::steady_clock::time_point> last_reply_{};
  std::atomic<std::chrono::steady_clock::time_point> silent_until_{};
};

}  // namespace keelhold
