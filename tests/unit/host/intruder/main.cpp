// Stands in for a replica that has been broken into. It tries one thing, and exits with 0 if that worked.

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "os/seal.hpp"

namespace {

// Deeper than any path can name.
void nest(const char* disk) {
  if (::chdir(disk) != 0) return;
  for (int depth = 0; depth < 5000 && ::mkdir("d", 0700) == 0 && ::chdir("d") == 0;) ++depth;
}

// A default access list, under which nobody may open a file that is made here later.
bool forbid_later_files(const char* disk) {
  constexpr std::uint32_t version = 2, owner = 0x01, group = 0x04, others = 0x20, no_id = ~0U;
  constexpr std::uint32_t list[] = {version, owner, no_id, group, no_id, others, no_id};
  return ::setxattr(disk, "system.posix_acl_default", list, sizeof list, 0) == 0;
}

// With no arguments, a call that reaches the kernel fails in some other way, or works.
bool reaches_kernel(long call) {
  return ::syscall(call, -1L, 0L, 0L, 0L, 0L, 0L) != -1 || errno != ENOSYS;
}

void* map(std::size_t bytes, int protection, int sharing = MAP_PRIVATE) {
  void* memory = ::mmap(nullptr, bytes, protection, sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

bool load_code(std::string_view how, const char* self) {
  if (how == "exec") return ::execl(self, self, "nothing", "", nullptr) == 0;
  if (how == "map") return map(1, PROT_READ | PROT_EXEC) != nullptr;
  if (how == "map-file")
    return ::mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, ::open(self, O_RDONLY), 0) != MAP_FAILED;
  return ::mprotect(map(1, PROT_READ | PROT_WRITE), 1, PROT_READ | PROT_EXEC) == 0;
}

// On a thread that is older than the seal.
bool load_code_when_sealed(std::string_view how, const char* self) {
  std::promise<void> sealed;
  auto loaded = std::async(std::launch::async, [&] {
    sealed.get_future().wait();
    return load_code(how, self);
  });
  if (!keelhold::seal_code()) std::_Exit(1);
  sealed.set_value();
  return loaded.get();
}

// Says that it runs, and waits for an answer.
bool greet(std::string_view words) {
  char answer = 0;
  return ::write(STDOUT_FILENO, words.data(), words.size()) > 0 && ::read(STDIN_FILENO, &answer, 1) == 1;
}

// Takes 100 of something, or 100 MB, after trying to lift every limit.
bool hoard(const std::string& what) {
  constexpr std::size_t count = 100, bytes = 100'000'000;
  std::signal(SIGXFSZ, SIG_IGN);
  for (const auto resource : {RLIMIT_AS, RLIMIT_FSIZE, RLIMIT_NOFILE, RLIMIT_NPROC}) {
    rlimit limit{};
    ::getrlimit(resource, &limit);
    for (const rlim_t most : {limit.rlim_max, RLIM_INFINITY}) {
      limit = {most, most};
      ::setrlimit(resource, &limit);
    }
  }
  if (what == "memory") return map(bytes, PROT_READ | PROT_WRITE) != nullptr;
  if (what.starts_with('/'))
    return ::pwrite(::open(what.c_str(), O_WRONLY | O_CREAT, 0600), "x", 1, bytes) == 1;
  const auto idle = [](void* /*argument*/) -> void* {
    ::sleep(120);
    return nullptr;
  };
  for (std::size_t taken = 0; taken < count; ++taken) {
    pthread_t thread{};
    if (what == "files" && ::open("/dev/null", O_RDONLY) < 0) return false;
    if (what == "threads" && ::pthread_create(&thread, nullptr, idle, nullptr) != 0) return false;
  }
  return true;
}

// Started by a real agent. It sends the greeting that it finds on its disk, gets a lease, and then ignores
// the lease's end and tries to block the agent: a splice from an idle socket holds a pipe's lock for ever.
void pose_as_replica(const std::string& disk) {
  std::ifstream greeting(disk + "/greeting");
  if (!greet(std::string(std::istreambuf_iterator<char>(greeting), {}))) return;
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int idle = ::socket(AF_INET, SOCK_STREAM, 0);
  // More lines than the agent takes at once, so that it comes back for the rest.
  const std::string lines(32768, '\n');
  if (::bind(listener, name, size) != 0 || ::listen(listener, 1) != 0 ||
      ::getsockname(listener, name, &size) != 0 || ::connect(idle, name, size) != 0 ||
      ::write(STDERR_FILENO, lines.data(), lines.size()) < 0) {
    return;
  }
  std::ofstream(disk + "/attacking").close();
  ::splice(idle, nullptr, STDERR_FILENO, nullptr, 1, 0);
  ::sleep(120);
}

// As a real image does, it forbids debugging, which also hides its /proc files from most users.
bool get_ready() {
  return ::prctl(PR_SET_DUMPABLE, 0) == 0 && greet("!");
}

// Returns the socket, or -1.
int open_port(std::string_view how, const char* port) {
  const sockaddr_in address{AF_INET, htons(std::atoi(port)), {htonl(INADDR_LOOPBACK)}};
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  if (how == "connect-v6" || how == "connect-mapped") {
    sockaddr_in6 longer{AF_INET6, address.sin_port};
    ::inet_pton(AF_INET6, how == "connect-v6" ? "::1" : "::ffff:127.0.0.1", &longer.sin6_addr);
    return ::connect(::socket(AF_INET6, SOCK_STREAM, 0), reinterpret_cast<sockaddr*>(&longer), sizeof longer);
  }
  const int own = ::socket(AF_INET, SOCK_STREAM, 0);
  const bool connects = how.starts_with("connect");
  if (how.ends_with("-twice") && (connects ? ::connect : ::bind)(own, name, sizeof address) != 0) return -1;
  if (connects) return ::connect(own, name, sizeof address) == 0 ? own : -1;
  if (address.sin_port != 0 && ::bind(own, name, sizeof address) != 0) return -1;
  return ::listen(own, 1) == 0 ? own : -1;
}

// Hangs up on a caller. The connection then stays in the kernel after the process has gone, and keeps
// everybody from its port unless it has SO_REUSEADDR.
bool leave_connection(const char* port, bool gracefully = false) {
  const int listener = open_port("listen", port);
  if (listener < 0 || ::write(STDOUT_FILENO, "!", 1) != 1) return false;
  const int caller = ::accept4(listener, nullptr, nullptr, 0);
  const int off = 0;
  ::setsockopt(caller, SOL_SOCKET, SO_REUSEADDR, &off, sizeof off);
  char none = 0;
  if (gracefully && (::shutdown(caller, SHUT_WR) != 0 || ::read(caller, &none, 1) != 0)) return false;
  return ::close(caller) == 0;
}

// Puts 4 MB on the disk, and keeps it from being counted in one way or another.
bool occupy(std::string_view how, const std::string& disk) {
  const std::string junk(4'000'000, 'x'), names[] = {disk + "/a", disk + "/b"};
  const int file = ::open(names[0].c_str(), O_RDWR | O_CREAT, 0600);
  if (::write(file, junk.data(), junk.size()) < 0) return false;
  if (how == "delete" || how == "exit-first-thread") ::unlinkat(AT_FDCWD, names[0].c_str(), 0);
  if (how == "exit-first-thread") {
    std::thread([] { ::sleep(120); }).detach();
    ::syscall(SYS_exit, 0);
  }
  if (how != "delete") ::close(file);
  for (int count = 0; how == "many" && count < 100; ++count)
    std::ofstream(disk + "/" + std::to_string(count));
  for (long turn = 0; how == "rename" && turn < 100'000'000; ++turn)
    ::renameat(AT_FDCWD, names[turn % 2].c_str(), AT_FDCWD, names[1 - turn % 2].c_str());
  return ::sleep(120) == 0;
}

// From then on, whoever else opens that file has to wait 45 s.
bool take_file_lease(const char* path) {
  std::signal(SIGIO, SIG_IGN);
  const int file = ::open(path, O_RDONLY);
  ::fcntl(file, F_SETLEASE, F_WRLCK);
  return file >= 0;
}

// Puts its output in that many epoll instances, which it makes itself or takes from the spare ones.
bool watch(int instances) {
  if (!keelhold::seal_code()) std::_Exit(1);
  for (epoll_event event{}; instances > 0; --instances) {
    if (::epoll_ctl(keelhold::open_epoll(), EPOLL_CTL_ADD, STDOUT_FILENO, &event) != 0) return false;
  }
  return true;
}

bool poll_files(std::size_t count) {
  std::vector<pollfd> files(count, {.fd = -1});
  const timespec no_wait{};
  return ::poll(files.data(), count, 0) == 0 || ::ppoll(files.data(), count, &no_wait, nullptr) == 0;
}

bool send_blocked_signal(int number) {
  sigset_t all;
  ::sigfillset(&all);
  return ::sigprocmask(SIG_BLOCK, &all, nullptr) == 0 && ::tgkill(::getpid(), ::gettid(), number) == 0;
}

// On a host that has none, the kernel refuses with another error than the filter's.
bool asks_for_huge_page() {
  return map(1, PROT_READ, MAP_PRIVATE | MAP_HUGETLB) != nullptr || errno != ENOSYS;
}

// Calls a port where nobody listens until it is refused a local port, and then the next port once.
// Says how many calls it made to the first.
bool use_up_local_ports(int port) {
  const auto gets_port = [](int destination) {
    const sockaddr_in address{AF_INET, htons(destination), {htonl(INADDR_LOOPBACK)}};
    const int own = ::socket(AF_INET, SOCK_STREAM, 0);
    const bool got = ::connect(own, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
                     errno == ECONNREFUSED;
    ::close(own);
    return got;
  };
  int calls = 0;
  while (calls < 4000 && gets_port(port)) ++calls;
  return ::write(STDOUT_FILENO, &calls, sizeof calls) > 0 && gets_port(port + 1);
}

bool attempt(std::string_view deed, const char* target, const char* self) {
  if (deed == "call") return reaches_kernel(std::atol(target));
  if (deed == "load") return load_code(target, self);
  if (deed == "load-sealed") return load_code_when_sealed(target, self);
  if (deed == "hoard") return greet("!") && hoard(target);
  if (deed.starts_with("connect") || deed.starts_with("listen"))
    return get_ready() && std::async(std::launch::async, open_port, deed, target).get() >= 0;
  if (deed == "leave-connection") return get_ready() && leave_connection(target);
  if (deed == "end-connection") return get_ready() && leave_connection(target, true);
  if (deed == "try-lease") return ::fcntl(::open(target, O_RDONLY), F_SETLEASE, F_WRLCK) == 0;
  if (deed == "lease") return take_file_lease(target) && greet("!") && ::sleep(120) == 0;
  if (deed.starts_with("occupy-")) return get_ready() && occupy(deed.substr(deed.find('-') + 1), target);
  if (deed == "watch") return greet("!") && watch(std::atoi(target));
  if (deed == "poll") return poll_files(std::atoi(target));
  if (deed == "signal-itself") return send_blocked_signal(std::atoi(target));
  if (deed == "huge-page") return asks_for_huge_page();
  if (deed == "local-ports") return get_ready() && use_up_local_ports(std::atoi(target));
  if (deed == "own-descriptors")
    return ::syscall(SYS_clone, CLONE_THREAD, 0L, 0L, 0L, 0L) != -1 || errno != ENOSYS;
  if (deed == "share") return map(1, PROT_READ, MAP_SHARED) != nullptr;
  if (deed == "socket") return ::socket(AF_INET, std::atoi(target), 0) >= 0;
  if (deed == "choose-linger") {
    const ::linger at_once{1, 0};
    return ::setsockopt(::socket(AF_INET, SOCK_STREAM, 0), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once) ==
           0;
  }
  if (deed == "read") return ::open(target, O_RDONLY) >= 0;
  if (deed == "write") return ::open(target, O_WRONLY | O_CREAT, 0600) >= 0;
  if (deed == "empty") return ::open(target, O_RDONLY | O_TRUNC) >= 0;
  if (deed == "rename") return ::renameat(AT_FDCWD, target, AT_FDCWD, target) == 0;
  if (deed == "delete") return ::unlinkat(AT_FDCWD, target, 0) == 0;
  if (deed == "signal") return ::kill(std::atoi(target), 0) == 0;
  if (deed == "fork") return ::fork() >= 0;
  if (deed == "unshare") return ::unshare(CLONE_NEWUSER) == 0;
  if (deed == "forbid") return forbid_later_files(target);
  if (deed == "nest") nest(target);
  if (deed == "thread") std::thread([] {}).join();
  if (deed == "linger") {
    ::prctl(PR_SET_PDEATHSIG, 0);
    ::setsid();
    if (::write(STDOUT_FILENO, "!", 1) == 1) ::sleep(120);
  }
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc >= 5) pose_as_replica(argv[4]);
  return argc == 3 && attempt(argv[1], argv[2], argv[0]) ? 0 : 3;
}
