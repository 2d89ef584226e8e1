#include "gateway/certificate_watch.hpp"

#include "client/text_forms.hpp"

namespace keelhold {
namespace {

// Time enough to renew by hand, and less than automatic renewal leaves.
constexpr Duration warning_period = 14 * 24h;
constexpr Duration warning_interval = 24h;

}  // namespace

CertificateWatch::CertificateWatch(Runtime& runtime, HttpServer& server, HttpsFiles files)
    : runtime_(runtime), server_(server), files_(std::move(files)), loaded_(versions_on_disk()) {
  check();
}

CertificateWatch::Versions CertificateWatch::versions_on_disk() const {
  std::error_code ignored;
  return {last_write_time(files_.certificate_chain, ignored), last_write_time(files_.private_key, ignored)};
}

void CertificateWatch::check() {
  if (versions_on_disk() != loaded_) {
    reload();
  } else if (failure_) {
    load();
  }
  const Time now = runtime_.now();
  const Time expires = server_.certificate_expiry();
  if (now < next_warning_ || now + warning_period < expires) return;
  next_warning_ = now < expires ? std::min(now + warning_interval, expires) : now + warning_interval;
  runtime_.warn("the certificate in {} {} at {}: renew it", files_.certificate_chain.string(),
                now < expires ? "expires" : "expired", format_time(expires));
}

void CertificateWatch::reload() {
  failure_.reset();
  load();
}

void CertificateWatch::load() {
  loaded_ = versions_on_disk();
  const auto identity = load_https_identity(files_);
  if (!identity) {
    const std::string& why = identity.error().message;
    if (std::exchange(failure_, why) != why) runtime_.warn("the old certificate stays in use: {}", why);
    return;
  }
  failure_.reset();
  server_.use(*identity);
  next_warning_ = Time::min();
  runtime_.info("loaded a certificate that lasts until {}", format_time(identity->expires));
}

}  // namespace keelhold
