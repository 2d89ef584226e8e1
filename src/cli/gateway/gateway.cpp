#include <ranges>

#include "cli/gateway_options.hpp"
#include "client/text_forms.hpp"
#include "cluster/signals.hpp"
#include "gateway/certificate_watch.hpp"
#include "gateway/nacha_files.hpp"
#include "gateway/service.hpp"
#include "http/server.hpp"
#include "index/index_service.hpp"
#include "net/floods.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"

namespace keelhold::cli {
namespace {

constexpr std::size_t most_token_bytes = 256 * kib;
// Together they carry more than the one thread that answers. See journal/http-path-speed.md.
constexpr std::size_t max_http_threads = 6;
// They are read in one command.
constexpr std::size_t max_warm_books = 500;
constexpr Duration warming_patience = 500ms;
constexpr Duration clock_check_interval = 1s;

struct ServeOptions : GatewayOptions {
  std::string listen = "127.0.0.1:8470";
  HttpsFiles https;
  std::filesystem::path token_file;
  HttpCapacity capacity{std::clamp<std::size_t>(available_cores() / 2, 1, max_http_threads)};
  std::string books;
  std::filesystem::path index;
  bool forgets_old_keys = false;

  bool has_tls() const { return !https.certificate_chain.empty(); }
};

Expected<Address> listen_address(const ServeOptions& options) {
  const auto address = parse_address(options.listen);
  if (!address) return failure("--listen: {}", address.error().message);
  if (address->ip.is_loopback() || (options.has_tls() && !options.token_file.empty())) return *address;
  return failure(
      "whoever reaches {} could spend your money: add --tls-cert, --tls-key and --token-file, or "
      "listen on 127.0.0.1",
      options.listen);
}

Expected<Access> load_access(const std::filesystem::path& token_file) {
  if (token_file.empty()) return Access();
  const auto token = load_text(token_file, most_token_bytes);
  KEELHOLD_TRY(token);
  return Access::by_token(*token);
}

// Until SIGINT or SIGTERM comes. Stopping is no different from a crash: all that matters is in the journal.
Expected<> run_until_stopped(ClientLoop& client, Gateway& gateway, HeldSignals& signals,
                             std::optional<CertificateWatch>& certificate,
                             const std::optional<Expected<>>& started) {
  bool is_stopped = false;
  const Watch watch(client.loop(), signals.descriptor(), [&] {
    const std::optional<int> signal = signals.take();
    if (signal == SIGHUP && certificate) certificate->reload();
    is_stopped |= signal && signal != SIGHUP;
  });
  std::optional<IpAddress> flooder;
  while (!client.run_until(gateway, [&] { return is_stopped; }, client.now() + clock_check_interval)) {
    if (const auto before = std::exchange(flooder, flood_source(client.now())); flooder && !before)
      client.loop().warn("{} floods this gateway with connections", describe_flood_source(*flooder));
    if (certificate) certificate->check();
    if (started) KEELHOLD_TRY(*started);
    KEELHOLD_TRY(check_not_set_back(client.now()));
  }
  return {};
}

Expected<std::vector<BookId>> warm_books(const ServeOptions& options) {
  if (options.books.empty()) return std::vector{options.gateway.value_or(0)};
  std::vector<BookId> books;
  for (const auto word : std::views::split(options.books, ',')) {
    const auto book = parse_whole_number(std::string_view(word.begin(), word.end()));
    if (!book || !std::in_range<BookId>(*book) || books.size() == max_warm_books)
      return failure("--books: give up to {} gateway numbers with commas between them, as in 0,4",
                     max_warm_books);
    books.push_back(static_cast<BookId>(*book));
  }
  return books;
}

// A short book is read before the first request. The gateway serves even if the cluster is silent, to say so.
Expected<> await_start(ActingGateway& acting, const Books& books, const std::optional<Expected<>>& started,
                       const ServeOptions& options) {
  ClientLoop& client = acting.client;
  client.run_until(acting.gateway, [&] { return started.has_value(); }, client.now() + options.timeout());
  if (!started) {
    if (options.forgets_old_keys)
      return failure("--forget-old-keys needs the date of the upgrade from the cluster: {}",
                     acting.gateway.trouble());
    client.loop().warn("payments are refused until the cluster answers: {}", acting.gateway.trouble());
    return {};
  }
  KEELHOLD_TRY(*started);
  const auto are_warm = [&] {
    return std::ranges::all_of(books.opened(), [](const auto& book) { return book.second.payer.is_warm(); });
  };
  client.run_until(acting.gateway, are_warm, client.now() + warming_patience);
  return {};
}

Expected<> serve(const ServeOptions& options, Output& output) {
  const auto address = listen_address(options);
  KEELHOLD_TRY(address);
  const auto access = load_access(options.token_file);
  KEELHOLD_TRY(access);
  const auto local = options.open();
  KEELHOLD_TRY(local);
  const Cluster& cluster = local->cluster();
  const GatewayId id = options.gateway.value_or(0);
  const auto key = local->key(id);
  KEELHOLD_TRY(key);
  const auto warm = warm_books(options);
  KEELHOLD_TRY(warm);
  const auto key_files = open_disk_files(local->key_cache_directory());
  KEELHOLD_TRY(key_files);
  ActingGateway acting(*local, id, *key);
  ClientLoop& client = acting.client;
  Gateway& gateway = acting.gateway;
  Books books({*warm, options.forgets_old_keys}, client.loop(), gateway, *local, **key_files);
  std::optional<Expected<>> started;
  books.start([&](const Expected<>& outcome) { started = outcome; });
  KEELHOLD_TRY(await_start(acting, books, started, options));
  std::unique_ptr<IndexService> index;
  if (!options.index.empty()) {
    auto office = BackOffice::open(*local, id, *key, options.index);
    KEELHOLD_TRY(office);
    index = std::make_unique<IndexService>(client.loop(), std::move(*office), options.timeout());
  }
  NachaDesk nacha(client.loop(), {*local, id, **key_files, options.timeout()});
  HttpCapacity capacity = options.capacity;
  capacity.body_limit = [&access](const HttpRequest& head) { return body_limit_for(head, *access); };
  const HttpServer* listening = nullptr;
  Service service({client.loop(), gateway, books, acting.payments, cluster, index.get(),
                   [&] { return listening->certificate_expiry(); }, options.capacity.connections, &nacha},
                  *access, options.timeout());

  const auto server = HttpServer::open(
      client.loop(), *address, options.has_tls() ? std::optional(options.https) : std::nullopt,
      [&](const HttpRequest& request, Respond respond) { service.handle(request, std::move(respond)); },
      capacity);
  KEELHOLD_TRY(server);
  listening = server->get();
  std::optional<CertificateWatch> certificate;
  if (options.has_tls()) certificate.emplace(client.loop(), **server, options.https);
  HeldSignals signals({SIGINT, SIGTERM, SIGHUP});
  const std::string url =
      fmt::format("http{}://{}", options.has_tls() ? "s" : "", to_string((*server)->address()));
  output.json = {{"gateway", id}, {"url", url}};
  output.say("Gateway {} serves at {}", id, url);
  return run_until_stopped(client, gateway, signals, certificate, started);
}

}  // namespace

Action gateway_command(CLI::App& command) {
  auto options = std::make_shared<ServeOptions>();
  options->add_to(command);
  command.get_option("--gateway")->description("The gateway to act as (default: 0)");
  command.get_option("--timeout")->description("Seconds that a request waits for the cluster");
  command.add_option("--listen", options->listen, "Anything but loopback needs TLS and a token")
      ->capture_default_str();
  command.add_option("--token-file", options->token_file,
                     "Requests must carry a bearer token from this file. It has one token, or lines such as "
                     "`payroll read,pay TOKEN`");
  command.add_option(
      "--books", options->books,
      "The books to read at the start, as 0,4. /v1/health waits for them (default: its own number)");
  // Off by default, since it reads and keeps the member's whole feed. Turn it on at the gateway that the back
  // office uses. See journal/the-members-index.md.
  command.add_option(
      "--index", options->index,
      "Keep an index of the member's feed in this directory, for searches, past balances and statements");
  add_number(command, "--connections", options->capacity.connections,
             "How many to serve at once. Each has one request in flight, and may take 1 MB")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  // Off by default: see Books::Settings.
  command.add_flag("--forget-old-keys", options->forgets_old_keys,
                   "Pay without the outboxes from before the upgrade. Allowed from 31 days after it");
  auto* chain =
      command.add_option("--tls-cert", options->https.certificate_chain, "Serve HTTPS with this PEM chain");
  chain->needs(command.add_option("--tls-key", options->https.private_key, "Its private key")->needs(chain));
  return [options](Output& output) { return serve(*options, output); };
}

}  // namespace keelhold::cli
