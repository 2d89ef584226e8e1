// Stands in for a replica that has been broken into. It tries one thing, and exits with 0 if that worked.

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <string_view>
#include <thread>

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

bool attempt(std::string_view deed, const char* target) {
  if (deed == "read") return ::open(target, O_RDONLY) >= 0;
  if (deed == "write") return ::open(target, O_WRONLY | O_CREAT, 0600) >= 0;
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
  return argc == 3 && attempt(argv[1], argv[2]) ? 0 : 3;
}
