#include "cli/gateway_options.hpp"
#include "cluster/signals.hpp"
#include "gateway/certificate_watch.hpp"
#include "gateway/responses.hpp"
#include "gateway/service.hpp"
#include "http/server.hpp"
#include "net/floods.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

constexpr std::size_t most_token_bytes = 1 * kib;
// A killed predecessor may take a moment to let go.
constexpr Duration claim_patience = 2s;
constexpr Duration clock_check_interval = 1s;

struct ServeOptions : GatewayOptions {
  std::string listen = "127.0.0.1:8470";
  HttpsFiles https;
  std::filesystem::path token_file;

  bool has_tls() const { return !https.certificate_chain.empty(); }
};

Expected<Address> listen_address(const ServeOptions& options) {
  const auto address = parse_address(options.listen);
  if (!address) return failure("--listen: {}", address.error().message);
  if (is_loopback(address->ip) || (options.has_tls() && !options.token_file.empty())) return *address;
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

// Until SIGINT or SIGTERM comes. Stopping is no different from a crash: all that matters is in the outbox.
Expected<> run_until_stopped(ClientLoop& client, Gateway& gateway, HeldSignals& signals,
                             std::optional<CertificateWatch>& certificate) {
  bool is_stopped = false;
  const Watch watch(client.loop(), signals.descriptor(), [&] {
    const std::optional<int> signal = signals.take();
    if (signal == SIGHUP && certificate) certificate->reload();
    is_stopped |= signal && signal != SIGHUP;
  });
  std::optional<u32> flooder;
  while (!client.run_until(gateway, [&] { return is_stopped; }, client.now() + clock_check_interval)) {
    if (const auto before = std::exchange(flooder, flood_source(client.now())); flooder && !before)
      client.loop().warn("{} floods this gateway with connections", ip_to_string(*flooder));
    if (certificate) certificate->check();
    KEELHOLD_TRY(check_not_set_back(client.now()));
  }
  return {};
}

// Serves even if the cluster is silent, to tell retries that their outcome is unknown.
void start(ClientLoop& client, Gateway& gateway, Duration patience) {
  LogicLoop& loop = client.loop();
  gateway.start(
      never, [](const auto& /*header*/) {},
      [&loop](const TransferReply& late) {
        loop.info("transfer {}, whose outcome was unknown, is {}", name_of(late), status_of(late));
      });
  if (client.run_until(gateway, [&] { return gateway.is_started(); }, client.now() + patience)) return;
  loop.warn("new payments are refused until the cluster answers: {}", gateway.router().trouble());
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
  const auto paying = PayingGateway::open(*local, id, claim_patience);
  KEELHOLD_TRY(paying);
  ClientLoop& client = (*paying)->client;
  Gateway& gateway = *(*paying)->gateway;
  const Digest cursor_secret = sha256({bytes_of("keelhold/cursor"), cluster.id(), (*paying)->key.seed()});
  const HttpServer* listening = nullptr;
  Service service(
      {cluster.id(), id, cursor_secret, options.timeout(), *access,
       [&] { return local->claim_unnamed_requests(id); }, [&] { return listening->certificate_expiry(); }},
      client.loop(), gateway, *(*paying)->outbox);
  start(client, gateway, options.timeout());

  const auto server = HttpServer::open(
      client.loop(), *address, options.has_tls() ? std::optional(options.https) : std::nullopt,
      [&](const HttpRequest& request, const Respond& respond) { service.handle(request, respond); });
  KEELHOLD_TRY(server);
  listening = server->get();
  std::optional<CertificateWatch> certificate;
  if (options.has_tls()) certificate.emplace(client.loop(), **server, options.https);
  HeldSignals signals({SIGINT, SIGTERM, SIGHUP});
  const std::string url =
      fmt::format("http{}://{}", options.has_tls() ? "s" : "", to_string((*server)->address()));
  output.json = {{"gateway", id}, {"url", url}};
  output.say("Gateway {} serves at {}", id, url);
  return run_until_stopped(client, gateway, signals, certificate);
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
                     "Requests must carry this file's line as a bearer token");
  auto* chain =
      command.add_option("--tls-cert", options->https.certificate_chain, "Serve HTTPS with this PEM chain");
  chain->needs(command.add_option("--tls-key", options->https.private_key, "Its private key")->needs(chain));
  return [options](Output& output) { return serve(*options, output); };
}

}  // namespace keelhold::cli
