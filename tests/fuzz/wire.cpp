// What arrives on a socket or a pipe, up to the point where it is a message.

#include <poll.h>
#include <sys/socket.h>

#include "console/pages.hpp"
#include "fakes/test_cluster.hpp"
#include "fuzz/specimens.hpp"
#include "fuzz/targets.hpp"
#include "host/images.hpp"
#include "http/server.hpp"
#include "net/handshake.hpp"
#include "net/sockets.hpp"
#include "protocol/links.hpp"
#include "unit/net/record_forger.hpp"
#include "warden/shell/console.hpp"

namespace keelhold::fuzz {
namespace {

// The first byte picks one of these types.
template <class... Types>
struct Codecs {
  static void run(ByteView input) {
    std::size_t skip = take<u8>(input) % sizeof...(Types);
    ((skip-- == 0 ? check<Types>(input) : void()), ...);
  }

  static std::vector<Bytes> examples() {
    std::vector<Bytes> all;
    u8 index = 0;
    const auto add = [&](const auto& values) {
      for (const auto& value : values) all.push_back(with_prefix(index, encode(value)));
      ++index;
    };
    (add(specimens<Types>()), ...);
    return all;
  }

  // Two encodings of one value would be two digests, and a signature for each.
  template <class T>
  static void check(ByteView bytes) {
    if (const auto value = decode<T>(bytes)) KEELHOLD_ASSERT(std::ranges::equal(encode(*value), bytes));
  }
};

using Messages = Codecs<PeerMessage, ToDoor, FromDoor, ToAgent, AgentReport, ToProcess, FromProcess, ToWarden,
                        WardenStatus, KeyProof, std::vector<Lease>, Approval>;

constexpr std::size_t most_frame_bytes = 300;

// Nothing stands for a frame that is too long.
std::vector<std::optional<Bytes>> frames_of(ByteView stream, std::size_t chunk_bytes) {
  FrameReader reader(most_frame_bytes);
  std::vector<std::optional<Bytes>> frames;
  for (std::size_t at = 0; at < stream.size(); at += chunk_bytes) {
    const ByteView part = stream.subspan(at, std::min(chunk_bytes, stream.size() - at));
    const Bytes arrived(part.begin(), part.end());
    ByteView rest = arrived;
    auto frame = reader.next(rest);
    for (; frame && *frame; frame = reader.next(rest)) {
      frames.emplace_back(Bytes((*frame)->begin(), (*frame)->end()));
    }
    if (!frame) return frames.emplace_back(), frames;
    KEELHOLD_ASSERT(rest.empty() && reader.buffered_bytes() <= 4 * most_frame_bytes);
  }
  return frames;
}

void run_frames(ByteView input) {
  const std::size_t chunk_bytes = take<u8>(input) + 1U;
  KEELHOLD_ASSERT(frames_of(input, chunk_bytes) == frames_of(input, input.size()));
}

std::vector<Bytes> frame_examples() {
  Bytes stream;
  for (const ToDoor& message : specimens<ToDoor>()) append_frame(stream, encode(message));
  return {with_prefix(2, stream), with_prefix(100, stream)};
}

Side other_than(Side side) {
  return side == Side::dialler ? Side::listener : Side::dialler;
}

// An honest end, and a stranger who speaks TLS but holds no key.
struct Meeting {
  explicit Meeting(Side honest_side)
      : honest(
            context(), honest_side,
            std::make_shared<Credentials>(Credentials{.key = fakes::test_key("honest"), .callee = Callee{}})),
        stranger(context(), other_than(honest_side)) {
    KEELHOLD_ASSERT(honest.advance({}) == false);
  }

  static std::shared_ptr<const TlsContext> context() {
    static const auto made = std::make_shared<const TlsContext>();
    return made;
  }

  Bytes strangers_next_flight() {
    heard = honest.take_output();
    stranger.feed(heard);
    KEELHOLD_ASSERT(stranger.handshake().has_value());
    return std::exchange(stranger.output(), {});
  }

  void complete_tls() {
    for (int flight = 0; flight < 2; ++flight)
      KEELHOLD_ASSERT(honest.advance(strangers_next_flight()) == false);
  }

  Handshake honest;
  Tls stranger;
  Bytes heard;
};

// The low bit of the first byte is the honest end's side, and the rest says where the input comes in.
enum Entry : u8 { instead_of_tls, as_records, as_plaintext, entries };

void run_handshake(ByteView input) {
  const u8 choice = take<u8>(input);
  const std::size_t chunk_bytes = 4U * take<u8>(input) + 1;
  const int entry = choice / 2 % entries;
  Meeting meeting(static_cast<Side>(choice % 2));
  if (entry != instead_of_tls) meeting.complete_tls();
  if (entry == as_plaintext) {
    meeting.stranger.encrypt(input);
    input = meeting.stranger.output();
  }
  for (std::size_t at = 0; at < input.size(); at += chunk_bytes) {
    const auto proved = meeting.honest.advance(input.subspan(at, std::min(chunk_bytes, input.size() - at)));
    if (!proved) return;
    KEELHOLD_ASSERT(!*proved);
  }
}

std::vector<Bytes> handshake_examples() {
  std::vector<Bytes> all;
  for (const Side side : {Side::dialler, Side::listener}) {
    const auto add = [&](Entry entry, ByteView bytes) {
      all.push_back(with_prefix(static_cast<u8>(2 * entry + static_cast<u8>(side)), with_prefix(10, bytes)));
    };
    add(instead_of_tls, Meeting(side).strangers_next_flight());
    Bytes proof;
    append_frame(proof, encode(specimens<KeyProof>().front()));
    add(as_plaintext, proof);
    Meeting meeting(side);
    meeting.complete_tls();
    meeting.stranger.encrypt(proof);
    add(as_records, meeting.stranger.output());
  }
  return all;
}

// A stranger with a key of its own seals what records it likes. Each is a type, a length and its contents,
// and one of type 0 stands for the stranger's proof. The honest end may hang up, and no more.
void run_records(ByteView input) {
  const u8 choice = take<u8>(input);
  RecordForger forger(static_cast<Side>(choice % 2));
  Bytes stream;
  while (!input.empty()) {
    const u8 type = take<u8>(input);
    const std::size_t size = take<u8>(input);
    const ByteView contents = input.first(std::min(size, input.size()));
    input = input.subspan(contents.size());
    type == 0 ? forger.add_proof(stream) : forger.add_record(stream, type, contents);
  }
  static_cast<void>(forger.play(stream, 8U * (choice / 2) + 1));
}

std::vector<Bytes> record_examples() {
  std::vector<Bytes> all;
  for (const u8 choice : {254, 255}) {
    all.push_back({choice, 0, 0, 23, 5, 1, 0, 0, 0, 7});
    all.push_back({choice, 0, 0, 22, 5, 24, 0, 0, 1, 1, 21, 2, 1, 0});
    all.push_back({choice, 0, 0, 22, 4, 24, 0, 0, 1});  // this once ended the process
  }
  return all;
}

std::size_t header_bytes(const HttpRequest& request) {
  std::size_t bytes = 0;
  for (const auto& [name, value] : request.headers) bytes += name.size() + value.size();
  return bytes;
}

// Bytes on a connection to the real server, which answers every request alike.
// A zero byte is not sent. It ends a piece, which the server is given a moment to read.
void run_http(ByteView input) {
  static LoopThread& answering = *new LoopThread("answering", Priority::normal);
  static const HttpServer& server =
      *HttpServer::open(answering.loop(), {0x7f000001, 0}, {},
                        [](const HttpRequest& request, const Respond& respond) {
                          KEELHOLD_ASSERT(request.body.size() <= HttpServer::most_body_bytes);
                          KEELHOLD_ASSERT(header_bytes(request) <= 2 * HttpServer::most_header_bytes);
                          respond({200, "text/plain"});
                        })
           .value()
           .release();
  const Descriptor socket = start_connecting(server.address()).value();
  constexpr int most_pauses = 8;
  int pauses = 0;
  std::array<u8, 4 * kib> ignored{};
  for (bool is_sending = true; receive_some(socket, ignored);) {
    pollfd ready{socket.get(), static_cast<short>(is_sending ? POLLIN | POLLOUT : POLLIN), 0};
    if (::poll(&ready, 1, -1) != 1 || (ready.revents & POLLOUT) == 0) continue;
    const ByteView piece(input.begin(), pauses < most_pauses ? std::ranges::find(input, 0) : input.end());
    input = input.subspan(send_some(socket, piece).value_or(input.size()));
    if (pauses < most_pauses && !input.empty() && input.front() == 0) {
      ++pauses;
      input = input.subspan(1);
      std::this_thread::sleep_for(1ms);
    }
    is_sending = !input.empty();
    if (!is_sending) ::shutdown(socket.get(), SHUT_WR);
  }
}

std::vector<Bytes> http_examples() {
  const std::string chunked =
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nNote: ";
  const std::string long_field = ": " + std::string(6 * kib, 'v') + "\r\na" + '\0';
  std::vector<Bytes> all;
  for (const std::string& text :
       {std::string("GET /a?b=c HTTP/1.1\r\nHost: x\r\n\r\nHEAD / HTTP/1.0\r\nA: b\r\n c\r\n\r\n"),
        std::string("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}"),
        chunked + "a\r\n\r\n",
        "GET / HTTP/1.1\r\na" + long_field + long_field + long_field + long_field + ":\r\n\r\n",
        // These once ended the process.
        std::string("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n") + '\0' + '\r' + '\0' + '\n',
        chunked + std::string(64 * kib, 'a') + "\r\n\r\n"}) {
    all.emplace_back(text.begin(), text.end());
  }
  return all;
}

// One seat's warden says this to the console, twice, while the others are silent.
void run_status(ByteView input) {
  static const fakes::TestCluster keys;
  const auto status = decode<WardenStatus>(input);
  if (!status) return;
  Overview overview(keys.cluster());
  for (const Time asked : {fakes::start_of_time, fakes::start_of_time + 1s}) {
    Survey survey;
    for (Seat seat = 0; seat < keys.cluster().seats(); ++seat) {
      survey.seats.push_back({{.settings = {.seat = seat, .hosts = {{"host"}}}}});
    }
    survey.seats[1].answered = true;
    survey.seats[1].status = *status;
    overview.add(std::move(survey), asked);
  }
  KEELHOLD_ASSERT(overview.evidence().all().empty() && !overview.leadership());
  static_cast<void>(state_page(overview));
  static_cast<void>(metrics_page(overview));
}

std::vector<Bytes> status_examples() {
  return {encode(WardenStatus{}), encode(specimens<WardenStatus>().front())};
}

}  // namespace

std::vector<Target> wire_targets() {
  return {{"messages", Messages::run, Messages::examples},
          {"frames", run_frames, frame_examples},
          {"handshake", run_handshake, handshake_examples},
          {"records", run_records, record_examples},
          {"http", run_http, http_examples},
          {"status", run_status, status_examples}};
}

}  // namespace keelhold::fuzz
