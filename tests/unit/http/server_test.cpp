// How a request is cut into pieces must neither lift a limit (C3) nor end the process (C13).

#include "http/server.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "net/sockets.hpp"
#include "unit/net/loop_helpers.hpp"

namespace keelhold {
namespace {

class HttpPieces : public testing::Test {
 protected:
  ~HttpPieces() override { answering.join(); }

  // The pauses let the server read each piece by itself. No verdict depends on their being long enough.
  std::string answer_to(const std::vector<std::string>& pieces) {
    const Descriptor socket = start_connecting(server->address()).value();
    pollfd ready{socket.get(), POLLOUT};
    poll(&ready, 1, -1);
    for (const std::string& piece : pieces) {
      std::ignore = send_some(socket, bytes_of(piece));
      std::this_thread::sleep_for(3ms);
    }
    shutdown(socket.get(), SHUT_WR);
    ready.events = POLLIN;
    std::string answer;
    for (std::array<u8, 4 * kib> input{}; poll(&ready, 1, -1) == 1;) {
      const auto size = receive_some(socket, input);
      if (!size) break;
      answer.append(input.begin(), input.begin() + *size);
    }
    return answer;
  }

  // Each piece ends that many bytes into a field, and is as long as the server reads at a time.
  std::string answer_to_fields(std::size_t count, std::size_t cut) {
    const std::string field = "name: " + std::string(504, 'v') + "\r\n";
    const std::string two = field + field;
    const std::string start = " HTTP/1.1\r\n" + field.substr(0, cut);
    std::vector<std::string> pieces{"GET /" + std::string(507 - start.size() % 507, 'p') + start};
    pieces.insert(pieces.end(), count - 1, two.substr(cut, field.size()));
    pieces.push_back(field.substr(cut) + "\r\n");
    return answer_to(pieces);
  }

  // The listener's too.
  std::vector<Descriptor> servers_sockets() const {
    std::vector<int> numbers;
    for (int number = 0; number < 1024; ++number) {
      sockaddr_in own{};
      socklen_t size = sizeof own;
      if (getsockname(number, reinterpret_cast<sockaddr*>(&own), &size) != 0) continue;
      if (own.sin_family == AF_INET && ntohs(own.sin_port) == server->address().port)
        numbers.push_back(number);
    }
    std::vector<Descriptor> copies;
    for (const int number : numbers) copies.emplace_back(dup(number));
    return copies;
  }

  LoopThread answering{"answering", Priority::normal};
  std::unique_ptr<HttpServer> server =
      HttpServer::open(answering.loop(), any_loopback_port, {},
                       [](const HttpRequest& request, const Respond& respond) {
                         respond({200, "text/plain", request.body});
                       }, {.threads = 3})
          .value();
};

TEST_F(HttpPieces, TheHeadersLimitIsForAllOfThemTogether) {
  for (const std::size_t cut : {0, 1, 2, 3, 4, 5, 6, 510, 511}) {
    EXPECT_TRUE(answer_to_fields(13, cut).starts_with("HTTP/1.1 200")) << cut;
    EXPECT_TRUE(answer_to_fields(40, cut).starts_with("HTTP/1.1 431")) << cut;
  }
}

TEST_F(HttpPieces, CallersThatSendAndNeverReadLeaveLittleInTheKernel) {
  const std::string request = "POST / HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + std::string(60'000, 'x');
  std::string requests;
  for (int count = 0; count < 50; ++count) requests += request;
  const Descriptor caller = start_connecting(server->address()).value();
  pollfd ready{caller.get(), POLLOUT};
  for (ByteView rest = bytes_of(requests); !rest.empty() && poll(&ready, 1, 300) == 1;)
    rest = rest.subspan(send_some(caller, rest).value());
  ready.events = POLLIN;
  ASSERT_EQ(poll(&ready, 1, -1), 1);
  const std::vector<Descriptor> sockets = servers_sockets();
  for (const Descriptor& copy : sockets) {
    int room = 0;
    socklen_t size = sizeof room;
    getsockopt(copy.get(), SOL_SOCKET, SO_RCVBUF, &room, &size);
    EXPECT_LE(room, 64 * 1024) << "a connection that waits has as much as the listener";
    EXPECT_LT(bytes_in_kernel(copy), 256 * kib);
  }
  EXPECT_EQ(sockets.size(), 2U);
}

// A socket that is closed with something unsent stays in the kernel, outside the server's places.
TEST_F(HttpPieces, ACallerThatHangsUpAndReadsNothingKeepsItsPlaceAndThenGetsItAll) {
  const std::string body(40'000, 'x');
  const std::string request = "POST / HTTP/1.1\r\nContent-Length: 40000\r\n\r\n" + body;
  const Descriptor caller(socket(AF_INET, SOCK_STREAM, 0));
  const int room = 4096;
  setsockopt(caller.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  const sockaddr_in to{.sin_family = AF_INET,
                       .sin_port = htons(server->address().port),
                       .sin_addr = {htonl(server->address().ip.v4())}};
  ASSERT_EQ(connect(caller.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
  ASSERT_EQ(write(caller.get(), request.data(), request.size()), std::ssize(request));
  shutdown(caller.get(), SHUT_WR);
  pollfd ready{caller.get(), POLLIN};
  ASSERT_EQ(poll(&ready, 1, -1), 1);
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(servers_sockets().size(), 2U);
  std::string answer;
  std::array<char, 4 * kib> input{};
  for (ssize_t size = 0; (size = read(caller.get(), input.data(), input.size())) > 0;)
    answer.append(input.data(), static_cast<std::size_t>(size));
  EXPECT_TRUE(answer.ends_with("\r\n\r\n" + body));
}

TEST_F(HttpPieces, ACallerThatNeitherReadsNorHangsUpKeepsItsPlaceAndWouldBeReset) {
  const std::string request =
      "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 40000\r\n\r\n" + std::string(40'000, 'x');
  const Descriptor caller(socket(AF_INET, SOCK_STREAM, 0));
  const int room = 4096;
  setsockopt(caller.get(), SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  const sockaddr_in to{.sin_family = AF_INET,
                       .sin_port = htons(server->address().port),
                       .sin_addr = {htonl(server->address().ip.v4())}};
  ASSERT_EQ(connect(caller.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
  ASSERT_EQ(write(caller.get(), request.data(), request.size()), std::ssize(request));
  pollfd ready{caller.get(), POLLIN};
  ASSERT_EQ(poll(&ready, 1, -1), 1);
  std::this_thread::sleep_for(2500ms);
  const std::vector<Descriptor> sockets = servers_sockets();
  EXPECT_EQ(sockets.size(), 2U);
  const auto resets = [](const Descriptor& copy) {
    linger on_close{};
    socklen_t size = sizeof on_close;
    getsockopt(copy.get(), SOL_SOCKET, SO_LINGER, &on_close, &size);
    return on_close.l_onoff != 0;
  };
  EXPECT_EQ(std::ranges::count_if(sockets, resets), 1) << "a stream that times out closes its socket itself";
}

TEST_F(HttpPieces, ABodyIsTheSameWhereverItIsCut) {
  for (const std::string request :
       {"POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1;x=y\r\nc\r\n0\r\nA: b\r\n\r\n"}) {
    for (std::size_t cut = 1; cut + 1 < request.size(); ++cut) {
      EXPECT_TRUE(answer_to({request.substr(0, cut), request.substr(cut, 1), request.substr(cut + 1)})
                      .ends_with("\r\n\r\nabc"))
          << cut;
      EXPECT_TRUE(answer_to({request.substr(0, cut)}).starts_with("HTTP/1.1 400")) << cut;
    }
  }
}

TEST_F(HttpPieces, ABodyIsNeverRunAsARequest) {
  const std::string inner = "POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\ninner";
  const std::string chunked = fmt::format("{:x}\r\n{}\r\n0\r\n\r\n", inner.size(), inner);
  const std::string length = fmt::format("Content-Length: {}\r\n", inner.size());
  std::vector<std::string> heads{"1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n",
                                 "1.1\r\nTransfer-Encoding: chunked\r\n" + length,
                                 "1.1\r\n" + length + "Transfer-Encoding: chunked\r\n",
                                 "1.1\r\n" + length + "Transfer-Encoding: gzip\r\n",
                                 "1.1\r\nContent-Length: 0\r\n" + length,
                                 "1.1\r\nContent-Length: 0, 43\r\n",
                                 "1.1\r\nContent-Length:\r\n",
                                 "1.1\r\nContent-Length: +43\r\n"};
  for (const char* coding : {"gzip", "identity", "", "chunked, gzip", "gzip, chunked", "chunked, chunked",
                             "chunked;q=1", "\"chunked\"", "gzip\r\nTransfer-Encoding: chunked"})
    heads.push_back(fmt::format("1.1\r\nTransfer-Encoding: {}\r\n", coding));
  for (const std::string& head : heads) {
    for (const std::string& body : {inner, chunked}) {
      const std::string answer = answer_to({fmt::format("GET / HTTP/{}\r\n{}", head, body)});
      EXPECT_TRUE(answer.starts_with("HTTP/1.1 400") && answer.find("inner") == std::string::npos) << head << answer;
    }
  }
  EXPECT_TRUE(answer_to({"GET / HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n" + chunked}).ends_with(inner));
}

TEST_F(HttpPieces, AnEmptyChunkedBodyInSingleBytesEndsNoProcess) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_TRUE(
        answer_to({"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", "0", "\r", "\n", "\r", "\n"})
            .starts_with("HTTP/1.1 "));
  }
}

}  // namespace
}  // namespace keelhold
