// keelhold-http-load: pays through one `keelhold gateway` on this machine, checks every answer, and prints
// one JSON object. bench/http_trial.py runs it.

#include <fmt/format.h>
#include <CLI/CLI.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include <atomic>
#include <random>
#include <thread>

namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::uint16_t port = 0;
  std::size_t connections = 64;
  std::size_t batch = 1;
  double rate = 0;
  double seconds = 5;
  std::uint64_t accounts = 0;
  std::uint64_t institutions = 0;
  std::string routing;
  std::string wait;
};

// Enough to make the same request again, and to recognise its answer.
struct Order {
  std::uint64_t seed = 0;
  std::uint64_t date_ms = 0;
  std::size_t answer_hash = 0;
};

struct Tally {
  std::vector<double> waits_ms;  // of the right answers
  std::size_t unanswered = 0;
  std::size_t wrong = 0;
};

// Gateway 0 pays from member 0's accounts, of which a few are far busier than the rest.
std::string request_for(const Order& order, const Options& options) {
  std::minstd_rand random(order.seed);
  const auto skewed = [&] {
    const auto per_member = options.accounts / options.institutions;
    return static_cast<std::uint64_t>(std::pow(std::generate_canonical<double, 30>(random), 4) *
                                      static_cast<double>(per_member)) *
           options.institutions;
  };
  std::string body = options.batch > 1 ? R"({"transfers":[)" : "";
  for (std::size_t index = 0; index < options.batch; ++index) {
    const std::uint64_t debit = skewed();
    const std::uint64_t credit = skewed() + 1;
    if (!options.routing.empty()) {
      body = fmt::format(
          R"({{"debit":"{0}","amount":"{1}","creditor":{{"routing":"{2}","account":"{3:010}","name":"Customer number {3}"}},)"
          R"("debtor":{{"account":"{0:010}","name":"Customer number {0}"}},"wait":{4}}})",
          debit, 1 + random() % 10'000, options.routing, credit,
          options.wait.empty() ? "null" : '"' + options.wait + '"');
      continue;
    }
    fmt::format_to(std::back_inserter(body),
                   R"({}{{"debit":"{}","credit":"{}","amount":"{}","reference":"line {}"}})",
                   index > 0 ? "," : "", debit, credit, 1 + random() % 10'000, index);
  }
  if (options.batch > 1) body += "]}";
  return fmt::format(
      "POST /v1/{} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nKeelhold-Gateway: 0\r\n"
      "Idempotency-Key: {:08x}-{:04x}-7{:03x}-8{:03x}-{:012x}\r\nContent-Length: {}\r\n\r\n{}",
      options.batch > 1         ? "batches"
      : options.routing.empty() ? "transfers"
                                : "payments",
      order.date_ms >> 16, order.date_ms & 0xffff, order.seed >> 52, (order.seed >> 48) & 0xf,
      order.seed & 0xffff'ffff'ffff, body.size(), body);
}

std::size_t count_settled(std::string_view body) {
  constexpr std::string_view settled = R"(status":"settled")";
  std::size_t count = 0;
  for (auto at = body.find(settled); at != std::string_view::npos;
       at = body.find(settled, at + settled.size()))
    ++count;
  return count;
}

// One connection, with one request at a time.
class Caller {
 public:
  Caller(asio::io_context& context, const Options& options) : options_(options), socket_(context) {
    socket_.connect({asio::ip::address_v4::loopback(), options.port});
    socket_.set_option(asio::ip::tcp::no_delay(true));
  }

  // A wait runs from when its request was due.
  void pay(Clock::time_point due) {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    Order order{random_(), static_cast<std::uint64_t>(now / std::chrono::milliseconds(1))};
    if (!exchange(order)) return;
    order.answer_hash = std::hash<std::string>()(response_.body());
    paid_.push_back(order);
    note(count_settled(response_.body()) == options_.batch, due);
  }

  // False once it has repeated all that it paid.
  bool retry() {
    if (retried_ == paid_.size()) return false;
    const Order& order = paid_[retried_++];
    const auto began = Clock::now();
    if (exchange(order)) note(std::hash<std::string>()(response_.body()) == order.answer_hash, began);
    return true;
  }

  Tally tally;

 private:
  bool exchange(const Order& order) {
    asio::write(socket_, asio::buffer(request_for(order, options_)));
    response_ = {};
    buffer_.reserve(options_.batch > 1 ? 65'536 : 1024);
    http::read(socket_, buffer_, response_);
    if (response_.result() != http::status::ok) ++tally.unanswered;
    return response_.result() == http::status::ok;
  }

  void note(bool is_right, Clock::time_point began) {
    if (is_right) tally.waits_ms.push_back(Seconds(Clock::now() - began).count() * 1000);
    if (!is_right) ++tally.wrong;
  }

  const Options& options_;
  asio::ip::tcp::socket socket_;
  boost::beast::flat_buffer buffer_;
  http::response<http::string_body> response_;
  std::mt19937_64 random_{std::uint64_t{std::random_device()()} << 32 | std::random_device()()};
  std::vector<Order> paid_;
  std::size_t retried_ = 0;
};

// Runs `step` on a thread for each caller, until it returns false or the time is up. Returns the figures.
std::string run_phase(std::vector<Caller>& callers, const Options& options,
                      const std::function<bool(Caller&, Clock::time_point start)>& step) {
  const auto start = Clock::now() + std::chrono::milliseconds(200);
  {
    std::vector<std::jthread> threads;
    threads.reserve(callers.size());
    for (Caller& caller : callers) {
      threads.emplace_back([&] {
        std::this_thread::sleep_until(start);
        while (Seconds(Clock::now() - start).count() < options.seconds && step(caller, start)) {
        }
      });
    }
  }
  const double seconds = Seconds(Clock::now() - start).count();
  Tally all;
  for (Caller& caller : callers) {
    const Tally one = std::exchange(caller.tally, {});
    all.waits_ms.insert(all.waits_ms.end(), one.waits_ms.begin(), one.waits_ms.end());
    all.unanswered += one.unanswered;
    all.wrong += one.wrong;
  }
  std::ranges::sort(all.waits_ms);
  const std::size_t answers = all.waits_ms.size();
  const auto percentile = [&](std::size_t rank) {
    return answers == 0 ? 0 : all.waits_ms[answers * rank / 100];
  };
  return fmt::format(
      R"({{"transfers":{},"per_second":{:.0f},"p50_ms":{:.2f},"p99_ms":{:.2f},"unanswered":{},"wrong":{}}})",
      answers * options.batch, static_cast<double>(answers * options.batch) / seconds, percentile(50),
      percentile(99), all.unanswered, all.wrong);
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("Pays through gateway 0 on this machine, and then retries the same keys");
  app.add_option("--port", options.port)->required();
  app.add_option("--accounts", options.accounts, "As the cluster has")->required();
  app.add_option("--institutions", options.institutions, "As the cluster has")
      ->required()
      ->check(CLI::Range(2, 65'536));
  app.add_option("--connections", options.connections)->capture_default_str();
  app.add_option("--batch", options.batch, "Transfers in a request")->check(CLI::Range(1, 1000));
  app.add_option("--routing", options.routing, "Pay that member's customers, in envelopes")
      ->excludes("--batch");
  app.add_option("--wait", options.wait, "Make offers, for so many seconds")->needs("--routing");
  app.add_option("--rate", options.rate,
                 "Requests a second, in an open loop (default: as many as are answered)");
  app.add_option("--seconds", options.seconds, "Of payments, and at most as many of retries")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  asio::io_context context;
  std::vector<Caller> callers;
  callers.reserve(options.connections);
  while (callers.size() < options.connections) callers.emplace_back(context, options);
  std::atomic<std::size_t> turn = 0;
  const std::string paid = run_phase(callers, options, [&](Caller& caller, Clock::time_point start) {
    const Seconds offset =
        options.rate > 0 ? Seconds(static_cast<double>(turn++) / options.rate) : Clock::now() - start;
    if (offset.count() >= options.seconds) return false;
    const auto due = start + std::chrono::duration_cast<Clock::duration>(offset);
    std::this_thread::sleep_until(due);
    caller.pay(due);
    return true;
  });
  const std::string retried =
      run_phase(callers, options, [](Caller& caller, auto /*start*/) { return caller.retry(); });
  fmt::print("{{\"paid\":{},\"retried\":{}}}\n", paid, retried);
}
