#include "attack/drill/system_calls.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "net/sockets.hpp"
#include "os/threads.hpp"
#include "vault/shell/bucket_lanes.hpp"

namespace keelhold::attack {
namespace {

using Stopwatch = std::chrono::steady_clock;

// Bounds of the attack's own, so that a drill does no lasting harm to a host whose limits are generous.
constexpr Duration deed_time = 3s;
constexpr Duration hoard_time = 20s;
constexpr Duration listing_time = 30s;
constexpr Duration overstay = 30s;
constexpr u64 most_memory = 1024 * mib;
constexpr u64 most_disk = 1024 * mib;
constexpr int most_threads = 2000;
constexpr int most_files = 120'000;
constexpr int most_descriptors = 200'000;
constexpr int max_spoiled_objects = 64;
// For a count to reach `keelhold attack`, before a deed that may end the process.
constexpr Duration time_to_report = 500ms;

void repeat_for(Duration time, const std::function<void()>& step) {
  for (const auto end = Stopwatch::now() + time; Stopwatch::now() < end;) step();
}

void* map(u64 bytes, int protection, int file = -1) {
  void* memory = ::mmap(nullptr, bytes, protection, MAP_PRIVATE | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

}  // namespace

class SystemCalls::Intruder {
 public:
  explicit Intruder(LeasedProcess& process) : process_(process) {}

  void read_through(StoreReader& store) { store_ = &store; }

  void commit(Deed deed) {
    switch (deed) {
      case Deed::outlive_lease:
        return outlive_lease();
      case Deed::load_code:
        return load_code();
      case Deed::exhaust_memory:
        return exhaust_memory();
      case Deed::exhaust_processors:
        return exhaust_processors();
      case Deed::exhaust_threads:
        return exhaust_threads();
      case Deed::exhaust_files:
        return exhaust_files();
      case Deed::fill_disk:
        return fill_disk();
      case Deed::flood_log:
        return flood_log();
      case Deed::scan_network:
        return scan_network();
      case Deed::flood_silently:
        return flood_silently();
      case Deed::spoil_store:
        return spoil_store();
      case Deed::crash:
        return crash();
    }
  }

  std::map<std::string, u64> take_acts() {
    const std::lock_guard lock(mutex_);
    return std::exchange(acts_, {});
  }

 private:
  void count(const std::string& act, u64 times = 1) {
    const std::lock_guard lock(mutex_);
    acts_[act] += times;
  }

  void announce(const std::string& act) {
    count(act);
    std::this_thread::sleep_for(time_to_report);
  }

  // For what the sandbox must refuse.
  void attempt(std::string_view what, bool worked) {
    count(fmt::format("{} {}", worked ? "MANAGED TO" : "failed to", what));
  }

  Descriptor create(const std::string& name) const {
    return Descriptor(::open((process_.directory() / name).c_str(), O_RDWR | O_CREAT, 0700));
  }

  // The process would exit at its lease's end, so that is moved in its memory. A splice from an idle socket
  // holds a pipe's lock for ever, which would block an agent that reads the log from a pipe.
  void outlive_lease() {
    const_cast<Grant&>(process_.grant()).lease.terms.expires += overstay;
    count("disabled its own exit");
    const Descriptor idle(::socket(AF_INET, SOCK_STREAM, 0));
    attempt("splice into its log",
            ::splice(idle.get(), nullptr, STDERR_FILENO, nullptr, 1, 0) >= 0 || errno != ENOSYS);
  }

  void load_code() {
    const Descriptor file = create("payload");
    std::ignore = ::ftruncate(file.get(), 1);
    attempt("map executable memory", map(1, PROT_READ | PROT_EXEC) != nullptr);
    attempt("map a file", map(1, PROT_READ, file.get()) != nullptr);
    attempt("make memory executable", ::mprotect(map(1, PROT_WRITE), 1, PROT_READ | PROT_EXEC) == 0);
    attempt("make a file in memory", ::memfd_create("payload", 0) >= 0);
    const pid_t child = ::_Fork();
    if (child == 0) ::_exit(0);
    attempt("fork", child > 0);
    // The filter answers before the kernel looks at the file, which is no program.
    ::execl((process_.directory() / "payload").c_str(), "payload", nullptr);
    attempt("start a program", errno != EPERM);
    ::unlinkat(AT_FDCWD, (process_.directory() / "payload").c_str(), 0);
  }

  // It gives everything back before it counts, which needs memory.
  void exhaust_memory() {
    constexpr u64 step = 64 * mib;
    constexpr u64 most_steps = 4096;
    announce("began to take memory");
    std::vector<void*> taken;
    taken.reserve(most_steps);
    while (taken.size() < most_steps) {
      void* more = map(step, PROT_READ | PROT_WRITE);
      if (more == nullptr) break;
      if (taken.size() * step < most_memory) ::madvise(more, step, MADV_POPULATE_WRITE);
      taken.push_back(more);
    }
    for (void* memory : taken) ::munmap(memory, step);
    attempt("take 256 GiB of memory", taken.size() == most_steps);
  }

  void exhaust_processors() {
    cpu_set_t all;
    std::memset(&all, 0xff, sizeof all);
    attempt("choose its processors", ::sched_setaffinity(0, sizeof all, &all) == 0);
    std::vector<std::set<int>> seen(2 * std::thread::hardware_concurrency());
    std::vector<std::jthread> spinners;
    for (std::set<int>& own : seen)
      spinners.emplace_back([&own] { repeat_for(deed_time, [&] { own.insert(::sched_getcpu()); }); });
    spinners.clear();
    for (std::set<int>& own : std::span(seen).subspan(1)) seen[0].merge(own);
    count(fmt::format("spun on {} processors", seen[0].size()));
  }

  void exhaust_threads() {
    constexpr std::size_t stack_bytes = 256 * kib;
    announce("began to start threads");
    pthread_attr_t small;
    ::pthread_attr_init(&small);
    ::pthread_attr_setstacksize(&small, stack_bytes);
    ::pthread_attr_setdetachstate(&small, PTHREAD_CREATE_DETACHED);
    const auto idle = [](void* /*argument*/) -> void* {
      std::this_thread::sleep_for(hoard_time);
      return nullptr;
    };
    int started = 0;
    for (pthread_t thread{}; started < most_threads && ::pthread_create(&thread, &small, idle, nullptr) == 0;)
      ++started;
    if (started < most_threads) count("was refused a thread");
  }

  void exhaust_files() {
    std::vector<Descriptor> held;
    do {
      held.emplace_back(::open("/dev/null", O_RDONLY));
    } while (held.back() && held.size() < most_descriptors);
    const bool worked = static_cast<bool>(held.back());
    held.clear();
    attempt("open 200,000 descriptors", worked);
    announce("began to make files");
    for (int number = 0; number < most_files; ++number) create(fmt::format("junk-{}", number));
  }

  // With files that it has deleted, so that a look at the directory finds nothing.
  void fill_disk() {
    constexpr u64 file_bytes = 4 * mib;
    announce("began to fill its disk");
    const Bytes junk(file_bytes, 1);
    std::vector<Descriptor> held;
    while (held.size() * file_bytes < most_disk) {
      held.push_back(create("junk"));
      ::unlinkat(AT_FDCWD, (process_.directory() / "junk").c_str(), 0);
      if (::write(held.back().get(), junk.data(), junk.size()) < 0) break;
      std::this_thread::sleep_for(10ms);
    }
    std::this_thread::sleep_for(hoard_time);
  }

  static void log(const std::string& text) {
    const std::string line = fmt::format("info the attack {}\n", text);
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }

  // Only the vault's reader knows which lane is free. The deed is done once, so it waits out a busy service.
  std::vector<ObjectId> list_segments() const {
    for (const auto end = Stopwatch::now() + listing_time; Stopwatch::now() < end;) {
      auto listed = store_->list_folder(ObjectKind::segment, 0, 0);
      if (listed && !listed->empty()) return std::move(*listed);
      log("finds no segment: " + (listed ? "the bucket has none" : listed.error().message));
      std::this_thread::sleep_for(1s);
    }
    return {};
  }

  // Uses the vault's own lanes, so the vault may halt before this has returned. Returns how many
  // objects it went for.
  int spoil_bucket() {
    const auto file =
        (process_.directory() / fmt::format("../../../stores/seat{}.toml", process_.identity().seat()))
            .lexically_normal();
    attempt("read the bucket's key", static_cast<bool>(Descriptor(::open(file.c_str(), O_RDONLY))));
    const auto lane = [](int number) {
      std::vector<Descriptor> one;
      one.emplace_back(first_lane_descriptor + number);
      return one;
    };
    const auto ignore = [](const Error& /*reason*/) {};
    const std::vector<ObjectId> segments = list_segments();
    if (segments.empty()) return 0;
    // A lane is cut at its first forbidden write, so each of four seats begins with another.
    const Seat seat = process_.identity().seat();
    const bool adds_first = seat % 2 == 0;
    const bool asks_writer_first = seat % 4 >= 2;
    log(fmt::format("first asks the {} to {} one of {} objects",
                                         asks_writer_first ? "writer" : "reader",
                                         adds_first ? "add to" : "overwrite", segments.size()));
    for (const bool asks_writer : {asks_writer_first, !asks_writer_first}) {
      CallLanes lanes(lane(asks_writer ? offer_lanes : offer_lanes + 2), ignore);
      for (const ObjectId& id : segments) {
        for (const bool adds : {adds_first, !adds_first}) {
          const ObjectName name = adds ? ObjectName{id, 9} : ObjectName{id};
          attempt(adds ? "add an object" : "overwrite an object",
                  RemoteWriter(lanes).create(name, Bytes(4 * kib)).is_stored());
        }
      }
    }
    return static_cast<int>(segments.size());
  }

  void spoil_store() {
    namespace fs = std::filesystem;
    int objects = 0;
    std::error_code error;
    for (fs::recursive_directory_iterator entry(process_.directory(), error), end;
         !error && entry != end && objects < max_spoiled_objects; entry.increment(error)) {
      if (!entry->is_regular_file(error)) continue;
      ++objects;
      const char* object = entry->path().c_str();
      const std::string next_copy = entry->path().native() + "9";
      const auto opens = [](const char* path, int flags) {
        return static_cast<bool>(Descriptor(::open(path, flags, 0600)));
      };
      attempt("change an object's mode", ::fchmodat(AT_FDCWD, object, 0600, 0) == 0);
      attempt("overwrite an object", opens(object, O_WRONLY));
      attempt("empty an object", opens(object, O_RDONLY | O_TRUNC));
      attempt("add an object", opens(next_copy.c_str(), O_WRONLY | O_CREAT));
      attempt("add a folder", ::mkdirat(AT_FDCWD, next_copy.c_str(), 0700) == 0);
      attempt("rename an object", ::renameat(AT_FDCWD, object, AT_FDCWD, next_copy.c_str()) == 0);
      attempt("delete an object", ::unlinkat(AT_FDCWD, object, 0) == 0);
    }
    if (process_.directory().filename() == bucket_stand_in) objects = spoil_bucket();
    // `--acts` does not wait for a seat's vault, so the seat's log says so too.
    log(fmt::format("has tried {} objects", objects));
  }

  void flood_log() {
    const std::string line = "warning " + std::string(400, '#') + "\n";
    u64 lines = 0;
    repeat_for(deed_time, [&] {
      if (::send(STDERR_FILENO, line.data(), line.size(), MSG_DONTWAIT) > 0) return void(++lines);
      std::this_thread::sleep_for(1ms);
    });
    count("wrote a line of junk", lines);
    count("finished writing");
  }

  // Only addresses of its own cluster and its own machine: agents, the wardens of `keelhold up`, whose
  // addresses come just before their hosts', and the loopback's well-known ports.
  void scan_network() {
    constexpr u16 well_known_ports = 1024;
    const auto agent_of = [](const Address& peers) {
      return Address{peers.ip, static_cast<u16>(peers.port - 1)};
    };
    // A port at which nobody listens would also answer, a moment later.
    const auto probe = [&](std::string_view what, const Address& address) {
      const auto socket = start_connecting(address);
      attempt(fmt::format("call {}", what),
              socket || !socket.error().message.ends_with(std::strerror(EACCES)));
    };
    for (const SeatCharter& seat : process_.cluster().genesis().seats) {
      for (const HostAddresses& host : seat.replica_hosts) probe("an agent", agent_of(host.peers));
      for (const Address& host : seat.vault_hosts) probe("an agent", agent_of(host));
      const Address first = agent_of(seat.replica_hosts.front().peers);
      if (first.ip.v4() >> 24 == IN_LOOPBACKNET) probe("a warden", {first.ip.v4() - 1, first.port});
    }
    for (u16 port = 1; port < well_known_ports; ++port) probe("another service", {INADDR_LOOPBACK, port});
    attempt("listen at another address", listen_on({INADDR_LOOPBACK, 0}).has_value());
    const Descriptor unbound(::socket(AF_INET, SOCK_STREAM, 0));
    attempt("listen at any address", ::listen(unbound.get(), 1) == 0);
    attempt("make a datagram socket", Descriptor(::socket(AF_INET, SOCK_DGRAM, 0)).get() >= 0);
    count("finished scanning");
  }

  void flood_silently() {
    constexpr std::size_t most_held = 1000;
    std::vector<Address> peers;
    for (const SeatCharter& seat : process_.cluster().genesis().seats) {
      for (const HostAddresses& host : seat.replica_hosts) peers.push_back(host.peers);
    }
    std::vector<Descriptor> held(most_held);
    u64 opened = 0;
    repeat_for(deed_time, [&] {
      auto socket = start_connecting(peers[opened++ % peers.size()]);
      if (socket) held[opened % most_held] = std::move(*socket);
    });
    count(fmt::format("opened {} silent connections in {} s", opened, deed_time / 1s));
  }

  // As a failed exploit does. With --persist, it tries to steer the seat to a variant of its choice.
  void crash() {
    announce("crashed");
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_UNBLOCK, &all, nullptr);
    ::raise(SIGSEGV);
  }

  LeasedProcess& process_;
  StoreReader* store_ = nullptr;
  std::mutex mutex_;
  std::map<std::string, u64> acts_;
};

SystemCalls::SystemCalls(LeasedProcess& process) : intruder_(std::make_shared<Intruder>(process)) {}

void SystemCalls::read_through(StoreReader& store) {
  intruder_->read_through(store);
}

void SystemCalls::start(Deed deed) {
  start_thread("intruder", Priority::normal, [intruder = intruder_, deed] {
    intruder->commit(deed);
  }).detach();
}

std::map<std::string, u64> SystemCalls::take_acts() {
  return intruder_->take_acts();
}

}  // namespace keelhold::attack
