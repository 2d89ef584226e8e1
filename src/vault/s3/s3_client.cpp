#include "vault/s3/s3_client.hpp"

#include <curl/curl.h>
#include <openssl/evp.h>

#include <charconv>
#include <pugixml.hpp>
#include <thread>

#include "base/files.hpp"
#include "base/hash.hpp"

namespace keelhold {
namespace {

using Stopwatch = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr int max_attempts = 3;
constexpr auto retry_gap = 100ms;
constexpr u64 min_bytes_per_ms = 1000;
// A listing has 1,000 keys. Junk ones may have 1,024 bytes, and XML may spend six bytes on each.
constexpr u64 max_document_bytes = 16 * mib;
// Once the service has answered nothing for a whole timeout, calls fail at once for this long. Otherwise a
// new vault, which looks for hundreds of objects, would need minutes to find that out.
constexpr auto silence_assumed = 2s;

struct Sink {
  Bytes& body;
  u64 max_bytes = 0;
};

std::size_t take(char* data, std::size_t /*one*/, std::size_t size, void* context) {
  const Sink& sink = *static_cast<Sink*>(context);
  if (sink.body.size() + size > sink.max_bytes) return 0;
  sink.body.insert(sink.body.end(), data, data + size);
  return size;
}

// libcurl 7 signs the query as it is given, so it must be sorted and escaped here.
std::string url_of(const BucketConfig& config, const S3Request& request) {
  std::string url =
      fmt::format("{}/{}{}{}", config.endpoint, config.bucket, request.key.empty() ? "" : "/", request.key);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(
        curl_easy_escape(nullptr, value.c_str(), static_cast<int>(value.size())), curl_free);
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, escaped.get());
  }
  return url;
}

// A bucket with object lock takes no body without it.
std::string content_md5(ByteView body) {
  std::array<u8, 16> digest{};
  EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  std::array<u8, 25> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), digest.size())};
}

std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_of(const BucketConfig& config,
                                                                       const S3Request& request) {
  std::vector<std::string> all = request.headers;
  if (!config.session_token.empty()) all.push_back("x-amz-security-token: " + config.session_token);
  all.push_back("x-amz-content-sha256: " + to_hex(sha256({request.body})));
  if (request.method == "PUT")
    all.insert(all.end(),
               {"Content-MD5: " + content_md5(request.body), "Content-Type: application/octet-stream"});
  curl_slist* list = nullptr;
  for (const std::string& header : all) list = curl_slist_append(list, header.c_str());
  return {list, curl_slist_free_all};
}

// From "bytes 0-99/1234". A header that is itself cut short names a last byte beyond that size.
std::optional<u64> object_bytes_in(CURL* curl) {
  curl_header* header = nullptr;
  if (curl_easy_header(curl, "Content-Range", 0, CURLH_HEADER, -1, &header) != CURLHE_OK) return std::nullopt;
  const std::string_view range = header->value;
  const auto number_after = [&](char mark) {
    const std::string_view rest = range.substr(range.find(mark) + 1);
    u64 number = 0;
    std::from_chars(rest.begin(), rest.end(), number);
    return number;
  };
  const u64 size = number_after('/');
  return number_after('-') < size ? std::optional(size) : std::nullopt;
}

}  // namespace

std::string S3Reply::code() const {
  pugi::xml_document document;
  if (is_ok() || !document.load_buffer(body.data(), body.size())) return {};
  return std::string(std::string_view(document.child("Error").child_value("Code")).substr(0, 64));
}

std::string S3Reply::describe() const {
  const std::string name = code();
  return fmt::format("the S3 service answers {}{}{}", status, name.empty() ? "" : " ", name);
}

S3Client::S3Client(BucketConfig config, std::chrono::milliseconds timeout)
    : config_(std::move(config)), timeout_(timeout) {
  KEELHOLD_ASSERT(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

Expected<S3Reply> S3Client::send(const S3Request& request) {
  for (int attempt = 1;; ++attempt) {
    const auto start = Stopwatch::now();
    if (start < silent_until_.load()) return unreadable(failure("{} does not answer", config_.endpoint));
    auto reply = send_once(request);
    // 409 is also for two writes of one name that overlap. An upload that stood idle gets a 400.
    const bool is_final = reply && reply->status < 500 && reply->status != 429 && reply->status != 409 &&
                          reply->code() != "RequestTimeout";
    if (is_final || attempt == max_attempts || Stopwatch::now() > start + timeout_ / 2) return reply;
    std::this_thread::sleep_for(attempt * retry_gap);
  }
}

Expected<S3Reply> S3Client::send_once(const S3Request& request) {
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(),
                                                                              curl_easy_cleanup);
  // This keeps the connection.
  curl_easy_reset(curl.get());
  const auto set = [](CURLoption option, auto value) {
    KEELHOLD_ASSERT(curl_easy_setopt(curl.get(), option, value) == CURLE_OK);
  };
  set(CURLOPT_URL, url_of(config_, request).c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_PROXY, "");
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_NOSIGNAL, 1L);
  if (!config_.ca_file.empty()) {
    set(CURLOPT_CAINFO, config_.ca_file.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
  set(CURLOPT_USERNAME, config_.access_key.c_str());
  set(CURLOPT_PASSWORD, config_.secret_key.c_str());
  set(CURLOPT_TIMEOUT_MS,
      timeout_.count() +
          static_cast<long>((request.body.size() + request.expected_bytes) / min_bytes_per_ms));
  set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "HEAD") set(CURLOPT_NOBODY, 1L);
  if (request.method == "PUT") {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_POSTFIELDS, request.body.empty() ? bytes_of("").data() : request.body.data());
  }
  const auto headers = headers_of(config_, request);
  set(CURLOPT_HTTPHEADER, headers.get());
  S3Reply reply;
  Sink sink{reply.body, std::max(request.expected_bytes, max_document_bytes)};
  set(CURLOPT_WRITEFUNCTION, &take);
  set(CURLOPT_WRITEDATA, &sink);

  const auto start = Stopwatch::now();
  if (const CURLcode code = curl_easy_perform(curl.get()); code != CURLE_OK) {
    if (code == CURLE_OPERATION_TIMEDOUT && last_reply_.load() < start)
      silent_until_ = Stopwatch::now() + silence_assumed;
    return unreadable(failure("{}: {}", config_.endpoint, curl_easy_strerror(code)));
  }
  last_reply_ = Stopwatch::now();
  curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &reply.status);
  reply.object_bytes = object_bytes_in(curl.get());
  return reply;
}

}  // namespace keelhold
