#include "vault/shell/bucket_config.hpp"

#include <regex>

#include "os/config_file.hpp"

namespace keelhold {

Expected<BucketConfig> load_bucket_config(const std::filesystem::path& file) {
  auto table = ConfigTable::load(file);
  KEELHOLD_TRY(table);
  // These go into URLs and headers.
  const auto text = [&](std::string_view key, const char* pattern, std::string_view rule) {
    std::string value = table->text(key);
    if (!std::regex_match(value, std::regex(pattern))) table->reject(key, rule);
    return value;
  };
  BucketConfig config{
      text("endpoint", R"(https?://[\w.-]{1,253}(:\d{1,5})?/?)",
           R"(should look like "https://s3.example.net:443")"),
      text("region", R"([\w-]{1,64})", R"(should look like "eu-west-1")"),
      text("bucket", "[a-z0-9][a-z0-9.-]{2,62}", "takes 3 to 63 small letters, digits, dots and dashes"),
      text("access_key", "[!-~]{1,256}", "takes 1 to 256 characters, and no space"),
      text("secret_key", "[!-~]{1,256}", "takes 1 to 256 characters, and no space")};
  if (table->has("ca_file")) config.ca_file = table->path("ca_file");
  if (table->has("session_token")) {
    // It may have thousands of characters, and std::regex recurses on each.
    config.session_token = table->text("session_token");
    if (!std::ranges::all_of(config.session_token, [](char one) { return one >= '!' && one <= '~'; }))
      table->reject("session_token", "takes no space and no line break");
  }
  KEELHOLD_TRY(table->finish());
  if (config.endpoint.ends_with('/')) config.endpoint.pop_back();
  using std::filesystem::perms;
  if (std::error_code none; (status(file, none).permissions() & perms::others_all) != perms::none)
    return failure("{0} has a secret key, and is open to every user: run `chmod o= {0}`", file.string());
  return config;
}

}  // namespace keelhold
