#include "host/linker.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "os/spawn.hpp"

namespace keelhold {
namespace {

constexpr const char* linker = "/usr/bin/ld.lld-19";
constexpr Duration link_limit = 60s;
constexpr std::size_t complaint_bytes_max = 200;

Expected<Bytes> contents_of(const Descriptor& file) {
  Bytes bytes(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0));
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes))
    return system_failure("cannot read the output of", linker);
  return bytes;
}

std::vector<std::string> linker_arguments(const LayoutSeed& layout) {
  std::vector<std::string> all{"ld.lld", "-pie", "-zrelro", "-znow", "-znoexecstack", "--eh-frame-hdr"};
  const auto add = [&](std::initializer_list<std::string> more) { all.insert(all.end(), more); };
  add({"--dynamic-linker=/lib64/ld-linux-x86-64.so.2", "-L/usr/lib/x86_64-linux-gnu", "--threads=1"});
  // Code that the compiler took for cold is shuffled apart from the rest, so that hot pages stay dense.
  add({"-zkeep-text-section-prefix", "--build-id=0x" + to_hex(layout)});
  // A lease shows the program's digest to all. One shuffle has a seed of 32 bits, which could be found from
  // that by trying, so there are several in a row. To the linker, the seeds 0 and -1 mean other things.
  for (std::size_t at = 0; at < layout.size(); at += sizeof(u32)) {
    u32 word = 0;
    std::memcpy(&word, &layout[at], sizeof word);
    // Constructors are left in their order.
    for (const char* sections : {".text*", ".rodata*", ".data*", ".bss*"})
      add({fmt::format("--shuffle-sections={}={}", sections, word / 2 + 1)});
  }
  add({"--gc-sections", "/proc/self/fd/3", "--whole-archive", "/proc/self/fd/4", "-o", "-"});
  return all;
}

}  // namespace

Expected<Descriptor> private_file(ByteView contents) {
  Descriptor file(::memfd_create("keelhold", MFD_CLOEXEC));
  if (!file || ::pwrite(file.get(), contents.data(), contents.size(), 0) != std::ssize(contents)) {
    return system_failure("cannot make a file in memory");
  }
  return file;
}

Expected<Bytes> link_program(ByteView object, ByteView allocator, const LayoutSeed& layout) {
  if (::access(linker, X_OK) != 0) return failure("{} is missing: install the package lld-19", linker);
  const std::array files{private_file({}), private_file({}), private_file(object), private_file(allocator)};
  Launch launch{linker, linker_arguments(layout), {-1}};
  for (const auto& file : files) {
    KEELHOLD_TRY(file);
    launch.descriptors.push_back(file->get());
  }
  const auto child = spawn(launch);
  KEELHOLD_TRY(child);
  if (!child->wait(link_limit)) child->signal(SIGKILL);
  child->wait(link_limit);
  const int status = child->reap();
  if (status == 0) return contents_of(*files[0]);
  const Bytes said = contents_of(*files[1]).value_or(Bytes{});
  const std::string complaint(said.begin(), std::ranges::find(said, '\n'));
  return failure("linking failed with {}: {}", describe_exit(status),
                 complaint.substr(0, complaint_bytes_max));
}

}  // namespace keelhold
