// What people write or pass around.

#include <sys/mman.h>
#include <unistd.h>

#include <sstream>

#include "bench/trace.hpp"
#include "client/core/receipt.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/plan.hpp"
#include "fakes/test_cluster.hpp"
#include "fuzz/specimens.hpp"
#include "fuzz/targets.hpp"
#include "gateway/call_requests.hpp"
#include "gateway/requests.hpp"
#include "gateway/transfer_name.hpp"
#include "host/config.hpp"
#include "http/target.hpp"
#include "os/cluster_files.hpp"
#include "warden/shell/config.hpp"

namespace keelhold::fuzz {
namespace {

class FileInMemory {
 public:
  explicit FileInMemory(ByteView contents) : file_(::memfd_create("input", MFD_CLOEXEC)) {
    KEELHOLD_ASSERT(::write(file_.get(), contents.data(), contents.size()) == std::ssize(contents));
  }

  std::string path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

 private:
  Descriptor file_;
};

Bytes bytes_from(std::string_view text) {
  return {text.begin(), text.end()};
}

void run_trace(ByteView input) {
  const FileInMemory file(input);
  const auto reader = bench::TraceReader::open(file.path());
  if (!reader) return;
  for (auto rows = (*reader)->next_chunk(); rows && !rows->empty(); rows = (*reader)->next_chunk()) {
    for (const bench::Row& row : *rows) KEELHOLD_ASSERT(row.gateway < (*reader)->opening().gateways);
  }
}

std::vector<Bytes> trace_examples() {
  return {
      bytes_from("# keelhold-trace v1 accounts=10 gateways=2 institutions=2 opening_balance=100\n"
                 "0,0,transfer,0,1,5\n10,1,balance,1,,\n10,1,statement,1,3,\n20,0,resend,1,,\n")};
}

void run_configuration(ByteView input) {
  const u8 kind = take<u8>(input) % 3;
  const FileInMemory file(input);
  if (kind == 0) static_cast<void>(load_agent_config(file.path()));
  if (kind == 1) static_cast<void>(load_warden_config(file.path()));
  if (kind == 2) static_cast<void>(load_plan(file.path()));
}

std::vector<Bytes> configuration_examples() {
  const Address address = parse_address("127.0.0.1:7000").value();
  const AgentConfig agent{.name = "host", .listen = address, .genesis = "genesis", .images = "images"};
  const WardenConfig warden{.genesis = "genesis",
                            .listen = address,
                            .settings = {.hosts = {pool_host("a", Role::replica, address, 1),
                                                   pool_host("b", Role::vault, address, 2)}},
                            .agents = {{address}, {address}}};
  return {with_prefix(0, bytes_of(to_toml(agent))), with_prefix(1, bytes_of(to_toml(warden))),
          with_prefix(2, load_file(EXAMPLE_PLAN, mib).value()),
          // Each of these once broke the parser.
          with_prefix(0, bytes_of("[!")), with_prefix(0, bytes_of("seat = é")),
          with_prefix(0, bytes_of("name = \"\"\"\\\né\"\"\""))};
}

const fakes::TestCluster& keys() {
  static const fakes::TestCluster made;
  return made;
}

Receipt genuine_receipt() {
  const JournalEntry entry{.id = 1, .credit = 1, .amount = 5};
  return {keys().cluster().id(),
          {0, entry},
          keys().attest({.journal_size = 1, .journal_root = digest_of(entry), .roster = Roster(4)})};
}

// The first byte says whether the rest is the text, or the receipt that is to be written as text.
void run_receipt(ByteView input) {
  static const Receipt genuine = genuine_receipt();
  const bool is_text = take<u8>(input) == 0;
  const std::string text =
      is_text ? std::string(input.begin(), input.end()) : to_text(decode<Receipt>(input).value_or(Receipt{}));
  const auto accepted = verify_receipt(keys().cluster(), text, fakes::start_of_time);
  if (accepted) KEELHOLD_ASSERT(encode(accepted->proven) == encode(genuine.proven));
}

std::vector<Bytes> receipt_examples() {
  const Receipt genuine = genuine_receipt();
  KEELHOLD_ASSERT(verify_receipt(keys().cluster(), to_text(genuine), fakes::start_of_time).has_value());
  return {with_prefix(0, bytes_of(to_text(genuine))), with_prefix(1, encode(genuine)),
          with_prefix(0, bytes_of("keelhold-receipt-1:"))};
}

// An operator reads these lines before signing, so nothing in the file may steer the terminal or begin a
// line.
void run_motion(ByteView input) {
  const FileInMemory file(bytes_of("keelhold-motion-1:" + to_hex(input)));
  const auto motion = load_motion(file.path());
  if (!motion) return;
  for (const std::string& line : describe(*motion)) {
    KEELHOLD_ASSERT(std::ranges::none_of(line, [](u8 byte) { return std::iscntrl(byte) != 0; }));
  }
}

std::vector<Bytes> motion_examples() {
  std::vector<Matter> matters{Founding{{"accounts = 1\n"}, {1, {{"alder"}}}},
                              specimens<WardenList>().front()};
  for (const NumberedAction& action : specimens<NumberedAction>())
    matters.emplace_back(NumberedMotion{1, action});
  for (const StopAction& action : specimens<StopAction>()) matters.emplace_back(StopMotion{action});
  std::vector<Bytes> all;
  for (const Matter& matter : matters) all.push_back(encode(Motion{keys().cluster().genesis(), matter}));
  return all;
}

// The first line is the query, the second the idempotency key, and the rest the body.
void run_http_api(ByteView input) {
  std::istringstream text(std::string(input.begin(), input.end()));
  HttpRequest request{.headers = {{"content-type", "application/json"}}};
  std::getline(text, request.query);
  std::getline(text, request.headers["idempotency-key"]);
  request.body.assign(std::istreambuf_iterator<char>(text), {});
  static_cast<void>(parse_target(request.query));
  static_cast<void>(check_understood(request, {}));
  static_cast<void>(read_statement_page(request));
  static_cast<void>(read_transfer(request));
  static_cast<void>(read_cancellation(request));
  static_cast<void>(read_events_query(request));
  if (const auto batch = read_batch(request))
    KEELHOLD_ASSERT(batch->operations.size() <= limits::operations_per_call);
}

std::vector<Bytes> http_api_examples() {
  constexpr std::string_view transfer =
      R"({"debit": "0", "credit": "1", "amount": "25", "reference": "rent"})";
  return {bytes_from(fmt::format("limit=5&cursor=abc\nkey\n{}", transfer)),
          bytes_from(fmt::format("\n\"key\"\n{{\"transfers\": [{0}, {0}]}}", transfer))};
}

}  // namespace

std::vector<Target> text_targets() {
  return {{"trace", run_trace, trace_examples},
          {"configuration", run_configuration, configuration_examples},
          {"receipt", run_receipt, receipt_examples},
          {"motion", run_motion, motion_examples},
          {"http-api", run_http_api, http_api_examples},
          nacha_target()};
}

}  // namespace keelhold::fuzz
