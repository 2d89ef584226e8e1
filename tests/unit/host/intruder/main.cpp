// Stands in for a replica that has been broken into. It tries one thing, and exits with 0 if that worked.

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string_view>
#include <thread>

namespace {

bool attempt(std::string_view deed, const char* target) {
  if (deed == "read") return ::open(target, O_RDONLY) >= 0;
  if (deed == "write") return ::open(target, O_WRONLY | O_CREAT, 0600) >= 0;
  if (deed == "signal") return ::kill(std::atoi(target), 0) == 0;
  if (deed == "fork") return ::fork() >= 0;
  if (deed == "unshare") return ::unshare(CLONE_NEWUSER) == 0;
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
