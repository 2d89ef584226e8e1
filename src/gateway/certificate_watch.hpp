#pragma once

#include "base/runtime.hpp"
#include "http/server.hpp"

namespace keelhold {

// Gives a running server its renewed certificate, and warns of one that has expired or soon will.
class CertificateWatch {
 public:
  // `server` was opened with these files.
  CertificateWatch(Runtime& runtime, HttpServer& server, HttpsFiles files);

  // Call it every second or so. It loads the files if they have changed, or could not be used.
  void check();
  // If they cannot be used, as when only one is renewed so far, the server keeps the certificate that it has.
  void reload();

 private:
  using Versions = std::pair<std::filesystem::file_time_type, std::filesystem::file_time_type>;
  Versions versions_on_disk() const;
  void load();

  Runtime& runtime_;
  HttpServer& server_;
  HttpsFiles files_;
  Versions loaded_;
  std::optional<std::string> failure_;  // of the last attempt
  Time next_warning_ = Time::min();
};

}  // namespace keelhold
