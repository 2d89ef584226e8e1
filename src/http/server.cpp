#include "http/server.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <deque>
#include <map>
#include <mutex>

#include "base/calendar.hpp"
#include "http/problem.hpp"
#include "http/target.hpp"
#include "net/floods.hpp"
#include "net/sockets.hpp"
#include "net/source_queue.hpp"

// A caller can trip assertions in Beast's parser. They end its connection, and not the process.
void boost::assertion_failed(const char* condition, const char* /*function*/, const char* /*file*/,
                             long /*line*/) {
  throw std::logic_error(condition);
}

void boost::assertion_failed_msg(const char* condition, const char* /*message*/, const char* function,
                                 const char* file, long line) {
  assertion_failed(condition, function, file, line);
}

namespace keelhold {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using Socket = asio::ip::tcp::socket;
using Parser = http::request_parser<http::string_body>;

constexpr auto without_throwing = asio::as_tuple(use_awaitable);
constexpr Duration accept_pause = 20ms;
constexpr std::size_t accepts_per_turn = 256;
constexpr std::size_t starts_per_turn = 4;
// Displaced connections that their threads have yet to close.
constexpr std::size_t max_closing = 16;
constexpr Duration hang_up_check_interval = 100ms;
constexpr Duration longest_linger = 2s;
// The kernel takes twice these, each way. Thousands of connections may wait, and hundreds are served.
constexpr std::size_t waiting_kernel_bytes = 8 * kib;
constexpr int served_kernel_bytes = 32 * kib;
// Those buffers must hold several segments, or each waits 40 ms for a delayed acknowledgement. Loopback's
// have 64 KiB.
constexpr int max_segment_bytes = 16 * kib;
// A body passes through it. Trailers must fit in it whole, which is their only limit.
constexpr std::size_t buffer_bytes = 2 * HttpServer::most_header_bytes;

constexpr ProblemType bad_http{400, "bad-http", "The request is not HTTP/1.1"};
constexpr ProblemType too_large{413, "too-large", "The request is too large"};
constexpr ProblemType headers_too_large{431, too_large.name, too_large.title};

std::optional<HttpRequest> head_of(const http::request<http::string_body>& message) {
  auto target = parse_target(message.target());
  if (!target) return std::nullopt;
  HttpRequest request{.method = std::string(message.method_string()),
                      .path = std::move(target->path),
                      .query = std::move(target->query)};
  for (const auto& field : message) {
    std::string name(field.name_string());
    for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
    const auto [header, is_first] = request.headers.try_emplace(std::move(name), field.value());
    if (!is_first) header->second += ", " + std::string(field.value());
  }
  if (!target->host.empty()) request.headers["host"] = std::move(target->host);
  return request;
}

// Beast takes a request with any other coding to have no body, and so its body for the next request
// (RFC 9112, section 6.3).
bool has_known_framing(const HttpRequest& request, unsigned version) {
  const auto coding = request.headers.find("transfer-encoding");
  return coding == request.headers.end() || (version >= 11 && beast::iequals(coding->second, "chunked"));
}

// Nothing if the client has gone.
std::optional<Problem> explain(const beast::error_code& error, std::size_t body_limit) {
  if (error == http::error::body_limit || error == http::error::header_limit ||
      error == http::error::buffer_overflow) {
    return Problem{error == http::error::body_limit ? too_large : headers_too_large,
                   fmt::format("Keep the body within {} bytes, and the headers within {}.",
                               body_limit, HttpServer::most_header_bytes)};
  }
  if (error == http::error::bad_transfer_encoding)
    return Problem{bad_http, "Give either a Content-Length, or in HTTP/1.1 just `Transfer-Encoding: chunked`."};
  const bool is_from_parser = error.category() == make_error_code(http::error::bad_method).category();
  if (!is_from_parser) return std::nullopt;
  return Problem{bad_http, fmt::format("It cannot be parsed: {}.", error.message())};
}

template <class Stream>
awaitable<void> send(Stream& stream, HttpResponse response, bool keep_alive, bool has_body = true) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::date,
              fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", utc_parts(std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()))));
  message.set(http::field::cache_control, "no-store");
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.keep_alive(keep_alive);
  message.content_length(response.body.size());
  if (has_body) message.body() = std::move(response.body);
  beast::get_lowest_layer(stream).expires_after(HttpServer::patience);
  co_await http::async_write(stream, message, use_awaitable);
}

// One call of the parser, on what has arrived. Returns how much it took.
std::size_t parse_some(beast::flat_buffer& buffer, Parser& parser, beast::error_code& error) {
  try {
    const std::size_t taken = parser.put(buffer.data(), error);
    buffer.consume(taken);
    return taken;
  } catch (const std::exception&) {
    error = http::error::bad_value;
    return 0;
  }
}

// Some clients end a body with one more line break, which is then in front of their next request.
std::size_t skip_empty_lines(beast::flat_buffer& buffer) {
  const std::string_view text(static_cast<const char*>(buffer.data().data()), buffer.size());
  const std::size_t skipped = std::min(text.find_first_not_of("\r\n"), text.size());
  buffer.consume(skipped);
  return skipped;
}

// Reads until the parser has the header, or if it has that already, the whole request. Beast's own loop would
// apply the header's limit to each piece, and let what the parser throws end the process.
template <class Stream>
awaitable<beast::error_code> read_part(Stream& stream, beast::flat_buffer& buffer, Parser& parser) {
  const bool is_header = !parser.is_header_done();
  for (std::size_t taken = 0; is_header ? !parser.is_header_done() : !parser.is_done();) {
    if (!parser.got_some()) taken += skip_empty_lines(buffer);
    beast::error_code error = http::error::need_more;
    if (buffer.size() > 0) taken += parse_some(buffer, parser, error);
    if (is_header && taken > HttpServer::most_header_bytes) co_return http::error::header_limit;
    if (!error) continue;
    if (error != http::error::need_more) co_return error;
    if (buffer.size() == buffer_bytes) co_return http::error::buffer_overflow;
    const auto read = co_await stream.async_read_some(buffer.prepare(beast::read_size(buffer, buffer_bytes)),
                                                      without_throwing);
    error = std::get<0>(read);
    if (error == asio::error::eof && parser.got_some()) co_return http::error::partial_message;
    if (error) co_return error;
    buffer.commit(std::get<1>(read));
  }
  co_return beast::error_code();
}

template <class Stream>
awaitable<beast::error_code> receive(Stream& stream, beast::flat_buffer& buffer, Parser& parser,
                                     const HttpCapacity& capacity, HttpRequest& request, std::size_t& body_limit) {
  parser.header_limit(HttpServer::most_header_bytes);
  parser.body_limit(std::numeric_limits<u64>::max());  // until the head has chosen one
  beast::get_lowest_layer(stream).expires_after(HttpServer::patience);
  const beast::error_code error = co_await read_part(stream, buffer, parser);
  if (error) co_return error;
  auto head = head_of(parser.get());  // now, since the parser takes trailers for more headers
  if (!head) co_return http::error::bad_target;
  if (!has_known_framing(*head, parser.get().version())) co_return http::error::bad_transfer_encoding;
  request = std::move(*head);
  if (capacity.body_limit) body_limit = capacity.body_limit(request);
  if (parser.content_length().value_or(0) > body_limit) co_return http::error::body_limit;
  parser.body_limit(body_limit);
  if (parser.get().version() >= 11 && beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    http::response<http::empty_body> go_on(http::status::continue_, parser.get().version());
    co_await http::async_write(stream, go_on, use_awaitable);
  }
  co_return co_await read_part(stream, buffer, parser);
}

// Closing a socket with unread input resets it, and the client would never see the last response.
awaitable<void> linger(beast::tcp_stream& stream) {
  stream.socket().shutdown(Socket::shutdown_send);
  stream.expires_after(longest_linger);
  std::array<char, 4 * kib> ignored{};
  while (true) {
    const auto read = co_await stream.async_read_some(asio::buffer(ignored), without_throwing);
    if (std::get<0>(read)) co_return;
  }
}

std::shared_ptr<asio::ssl::context> context_of(const HttpsIdentity& identity) {
  SSL_CTX_up_ref(identity.context.get());
  return std::make_shared<asio::ssl::context>(identity.context.get());
}

}  // namespace

// A connection that fails throws, which ends its coroutine and nothing else. Each is served by one thread,
// which alone touches its socket. The first thread also accepts, and decides whose turn it is.
struct HttpServer::State : std::enable_shared_from_this<State> {
  State(EventLoop& answering, Handler handle, HttpCapacity given)
      : loop(answering),
        handler(std::move(handle)),
        capacity(std::move(given)),
        max_connections(capacity.connections),
        contexts(capacity.threads) {}

  using Instant = std::chrono::steady_clock::time_point;

  struct Visit {
    Visit(u64 arrival, IpAddress source, Socket socket) : id(arrival), ip(source), plain(std::move(socket)) {}

    u64 id;
    IpAddress ip;
    beast::tcp_stream plain;
    Instant idle_since;
  };

  // Accepting must keep up with any flood, since the kernel's queue is not fair. A connection then costs only
  // its descriptor until its turn comes.
  awaitable<void> accept_for_ever() {
    asio::steady_timer pause(context);
    while (true) {
      co_await acceptor.async_wait(Socket::wait_read, without_throwing);
      if (accept_some()) continue;
      pause.expires_after(accept_pause);  // most likely out of descriptors
      co_await pause.async_wait(without_throwing);
    }
  }

  bool accept_some() {
    for (std::size_t count = 0; count < accepts_per_turn; ++count) {
      asio::ip::tcp::endpoint peer;
      Socket socket(contexts[accepted % contexts.size()]);
      beast::error_code error;
      if (acceptor.accept(socket, peer, error)) return error == asio::error::would_block;
      ++accepted;
      const std::scoped_lock lock(mutex);
      if (waiting.size() >= most_waiting_connections) displace(waiting.oldest_of_heaviest());
      const IpAddress ip = peer.address().is_v4() ? IpAddress(peer.address().to_v4().to_uint())
                                                  : IpAddress::from_v6(peer.address().to_v6().to_bytes());
      const u64 id = ++last_id;
      visits[id] = std::make_shared<Visit>(id, ip, std::move(socket));
      waiting.insert(ip, id);
      next_start.cancel();
    }
    return true;
  }

  awaitable<void> start_for_ever() {
    while (true) {
      next_start.expires_after(start_some());
      co_await next_start.async_wait(without_throwing);
    }
  }

  // A few at a time, since each may begin with a TLS handshake. Returns the pause before the next.
  Duration start_some() {
    const std::scoped_lock lock(mutex);
    bool has_started = false;
    for (std::size_t count = 0; count < starts_per_turn && !waiting.empty(); ++count) {
      const u64 id = waiting.next_in_turn();
      if (!make_room_for(visits.at(id)->ip)) continue;
      start(id);
      has_started = true;
    }
    return waiting.empty() ? patience : has_started ? Duration{} : accept_pause;
  }

  bool make_room_for(IpAddress ip) {
    if (!is_full() || idle.empty() || closing >= max_closing) return !is_full();
    const u64 victim = idle.oldest_of_heaviest();
    const bool is_stale =
        visits.at(victim)->idle_since + patience_when_full < std::chrono::steady_clock::now();
    if (is_stale || idle.is_outweighed(ip)) displace(victim);
    return !is_full();
  }

  void locked(const auto& change) {
    const std::scoped_lock lock(mutex);
    change();
  }

  bool is_full() const { return served >= max_connections; }

  void start(u64 id) {
    const std::shared_ptr<Visit> visit = visits.at(id);
    waiting.erase(visit->ip, id);
    ++served;
    beast::error_code ignored;
    visit->plain.socket().set_option(Socket::receive_buffer_size(served_kernel_bytes), ignored);
    visit->plain.socket().set_option(Socket::send_buffer_size(served_kernel_bytes), ignored);
    become_idle(*visit);
    // co_spawn() alone might begin here, under the lock.
    asio::post(visit->plain.get_executor(), [this, visit, identity = tls] {
      co_spawn(visit->plain.get_executor(), serve(*visit, identity),
               [this, visit](const std::exception_ptr& /*failure*/) {
                 close(*visit);
                 locked([&] { forget(visit->id); });
               });
    });
  }

  // A visit that was displaced may still have had a whole request in its buffer.
  void become_idle(Visit& visit) {
    if (!visits.contains(visit.id)) return;
    auto entry = visits.extract(visit.id);
    idle.erase(visit.ip, visit.id);
    entry.key() = visit.id = ++last_id;
    visits.insert(std::move(entry));
    visit.idle_since = std::chrono::steady_clock::now();
    idle.insert(visit.ip, visit.id);
  }

  void displace(u64 id) {
    const std::shared_ptr<Visit> visit = visits.at(id);
    note_displaced_connection(visit->ip, loop.now());
    if (!forget(id)) return close(*visit);
    ++closing;
    asio::post(visit->plain.get_executor(), [this, visit] {
      close(*visit);
      locked([&] { --closing; });
    });
  }

  // True if it had a place among those that are served.
  bool forget(u64 id) {
    const auto entry = visits.extract(id);
    if (entry.empty() || waiting.erase(entry.mapped()->ip, id)) return false;
    --served;
    idle.erase(entry.mapped()->ip, id);
    return true;
  }

  static void close(Visit& visit) {
    reset_on_close(visit, has_unsent(visit));
    visit.plain.close();
  }

  // Or the kernel would keep what is unsent for minutes, for any number of callers that read nothing. It is
  // set ahead, since a stream that times out closes its socket itself.
  static void reset_on_close(Visit& visit, bool resets) {
    beast::error_code ignored;
    visit.plain.socket().set_option(Socket::linger(resets, 0), ignored);
  }

  static bool has_unsent(Visit& visit) {
    int bytes = 0;
    Socket& socket = visit.plain.socket();
    return socket.is_open() && ::ioctl(socket.native_handle(), SIOCOUTQNSD, &bytes) == 0 &&
           bytes > 1;  // a FIN is one
  }

  awaitable<void> serve(Visit& visit, std::shared_ptr<asio::ssl::context> identity) {
    if (identity) {
      beast::ssl_stream<beast::tcp_stream&> secure(visit.plain, *identity);
      visit.plain.expires_after(patience);
      co_await secure.async_handshake(asio::ssl::stream_base::server, use_awaitable);
      co_await converse(secure, visit);
      // Says that the last response is whole, and does not wait for the client to say the same.
      SSL_set_shutdown(secure.native_handle(), SSL_RECEIVED_SHUTDOWN);
      co_await secure.async_shutdown(without_throwing);
    } else {
      co_await converse(visit.plain, visit);
    }
    asio::steady_timer pause(visit.plain.get_executor());
    for (Duration waited{}; waited < patience && has_unsent(visit); waited += accept_pause) {
      pause.expires_after(accept_pause);
      co_await pause.async_wait(use_awaitable);
    }
    if (has_unsent(visit)) co_return;
    reset_on_close(visit, false);
    co_await linger(visit.plain);
  }

  template <class Stream>
  awaitable<void> converse(Stream& stream, Visit& visit) {
    beast::flat_buffer buffer(buffer_bytes);
    for (bool keep_alive = true; keep_alive;) {
      Parser parser;
      HttpRequest request;
      std::size_t body_limit = HttpServer::most_body_bytes;
      const beast::error_code error = co_await receive(stream, buffer, parser, capacity, request, body_limit);
      if (error) {
        const auto reason = explain(error, body_limit);
        if (!reason) co_return;
        HttpResponse refusal = reason->response();
        co_return co_await send(stream, std::move(refusal), false);
      }
      keep_alive = parser.get().keep_alive() && parser.get().version() >= 11;
      const bool has_body = parser.get().method() != http::verb::head;
      request.body = std::move(parser.get().body());
      locked([&] { idle.erase(visit.ip, visit.id); });
      HttpResponse response = co_await ask_loop(std::move(request), visit);
      locked([&] { become_idle(visit); });
      // Or a stranger could keep its place by asking.
      if (response.status == static_cast<unsigned>(http::status::unauthorized)) keep_alive = false;
      reset_on_close(visit, true);
      co_await send(stream, std::move(response), keep_alive, has_body);
      reset_on_close(visit, has_unsent(visit));
    }
  }

  awaitable<HttpResponse> ask_loop(HttpRequest request, Visit& visit) {
    const asio::any_io_executor thread = visit.plain.get_executor();
    std::optional<HttpResponse> response;
    asio::steady_timer answered(thread);
    // What is posted to the thread runs only while this coroutine still waits.
    Respond respond = [self = shared_from_this(), thread, &response, &answered](HttpResponse given) {
      asio::post(thread, [&response, &answered, given = std::move(given)]() mutable {
        response = std::move(given);
        answered.cancel();
      });
    };
    loop.post([this, request = std::move(request), respond = std::move(respond)]() mutable {
      handler(request, std::move(respond));
    });
    while (!response) {
      answered.expires_after(hang_up_check_interval);
      co_await answered.async_wait(without_throwing);
      if (!response) leave_if_hung_up(visit);
    }
    co_return std::move(*response);
  }

  // A caller that has only closed its own half looks the same, so it keeps its place unless another needs it.
  void leave_if_hung_up(Visit& visit) {
    pollfd watched{.fd = visit.plain.socket().native_handle(), .events = POLLRDHUP, .revents = 0};
    if (::poll(&watched, 1, 0) != 1) return;
    const std::scoped_lock lock(mutex);
    if (served + waiting.size() > max_connections && forget(visit.id)) close(visit);
  }

  EventLoop& loop;
  Handler handler;
  const HttpCapacity capacity;
  const std::size_t max_connections;
  std::shared_ptr<asio::ssl::context> tls;  // the first thread's alone
  std::size_t accepted = 0;                 // likewise
  Time certificate_expiry = never;          // the loop's alone
  std::deque<asio::io_context> contexts;    // one for each thread
  asio::io_context& context = contexts.front();
  std::mutex mutex;  // for the next six, and each visit's `id` and `idle_since`
  std::map<u64, std::shared_ptr<Visit>>
      visits;  // an id is renewed whenever its visit becomes idle, so ids tell age
  u64 last_id = 0;
  std::size_t served = 0;
  std::size_t closing = 0;
  SourceQueue waiting;  // not served yet
  SourceQueue idle;     // served, and with no request in the loop's hands
  asio::ip::tcp::acceptor acceptor{context};
  asio::steady_timer next_start{context};
};

Expected<std::unique_ptr<HttpServer>> HttpServer::open(EventLoop& loop, const Address& address,
                                                       const std::optional<HttpsFiles>& https,
                                                       Handler handler, HttpCapacity capacity) {
  auto state = std::make_shared<State>(loop, std::move(handler), std::move(capacity));
  if (https) {
    const auto identity = load_https_identity(*https);
    KEELHOLD_TRY(identity);
    state->tls = context_of(*identity);
    state->certificate_expiry = identity->expires;
  }
  raise_open_file_limit();
  auto listener = listen_on(address);
  KEELHOLD_TRY(listener);
  limit_kernel_buffers(*listener, waiting_kernel_bytes);
  ::setsockopt(listener->get(), IPPROTO_TCP, TCP_MAXSEG, &max_segment_bytes, sizeof max_segment_bytes);
  const Address bound = local_address(*listener);
  const int for_asio = ::fcntl(listener->get(), F_DUPFD_CLOEXEC, 0);
  if (for_asio < 0) return system_failure("cannot listen on", to_string(bound));
  state->acceptor.assign(bound.ip.is_v6() ? asio::ip::tcp::v6() : asio::ip::tcp::v4(), for_asio);
  state->acceptor.non_blocking(true);
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(state), bound));
}

HttpServer::HttpServer(std::shared_ptr<State> state, Address address)
    : state_(std::move(state)), address_(address) {
  co_spawn(state_->context, state_->accept_for_ever(), asio::detached);
  co_spawn(state_->context, state_->start_for_ever(), asio::detached);
  for (asio::io_context& context : state_->contexts) {
    threads_.push_back(start_thread("http", Priority::normal, [&context] {
      const auto until_stopped = asio::make_work_guard(context);
      context.run();
    }));
  }
}

void HttpServer::use(const HttpsIdentity& identity) {
  state_->certificate_expiry = identity.expires;
  // Each open connection keeps the old one alive.
  asio::post(state_->context, [state = state_.get(), identity] { state->tls = context_of(identity); });
}

Time HttpServer::certificate_expiry() const {
  return state_->certificate_expiry;
}

HttpServer::~HttpServer() {
  for (asio::io_context& context : state_->contexts) context.stop();
  for (std::thread& thread : threads_) thread.join();
}

}  // namespace keelhold
