#include "console/web_console.hpp"

#include "http/loopback.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

constexpr Duration survey_beat = 1s;
constexpr Duration answer_limit = 900ms;
// Should some text ever be taken for markup, the browser still runs nothing and sends nothing elsewhere.
constexpr const char* content_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

}  // namespace

Expected<std::unique_ptr<WebConsole>> WebConsole::open(const Surveyor& surveyor, const Address& listen) {
  auto cluster = load_cluster(surveyor.directory().genesis());
  KEELHOLD_TRY(cluster);
  std::unique_ptr<WebConsole> console(new WebConsole(std::move(*cluster), surveyor));
  WebConsole& self = *console;
  auto server = HttpServer::open(self.serving_.loop(), listen, {},
                                 [&self, listen](const HttpRequest& request, const Respond& respond) {
                                   respond(self.answer(request, listen));
                                 });
  if (!server) return failure("{}: name another address with --listen", server.error().message);
  self.server_ = std::move(*server);
  self.surveying_ = start_thread("survey", Priority::normal, [&self] { self.keep_surveying(); });
  return console;
}

WebConsole::~WebConsole() {
  ending_.set_value();
  if (surveying_.joinable()) surveying_.join();
  serving_.join();
}

Pages WebConsole::survey() {
  const Time asked = clock_.now();
  overview_.add(surveyor_.survey(answer_limit), asked);
  Pages pages = page_files();
  pages["/state.json"] = state_page(overview_);
  pages["/metrics"] = metrics_page(overview_);
  return pages;
}

void WebConsole::keep_surveying() {
  const std::future<void> ended = ending_.get_future();
  while (ended.wait_for(overview_.time() + survey_beat - clock_.now()) == std::future_status::timeout) {
    serving_.loop().post([this, pages = survey()]() mutable { pages_ = std::move(pages); });
  }
}

HttpResponse WebConsole::answer(const HttpRequest& request, const Address& listen) const {
  if (request.method != "GET" && request.method != "HEAD") {
    return {405, "text/plain", "The console is read-only: use GET.\n", {{"Allow", "GET, HEAD"}}};
  }
  if (listen.ip.is_loopback() && !names_loopback(request.header("host"))) {
    return {421, "text/plain", "Use localhost, or the loopback address.\n"};
  }
  const auto found = pages_.find(request.path);
  if (found == pages_.end()) return {404, "text/plain", "Try / or /metrics.\n"};
  return {200,
          found->second.content_type,
          found->second.body,
          {{"Content-Security-Policy", content_policy}, {"X-Content-Type-Options", "nosniff"}}};
}

}  // namespace keelhold
