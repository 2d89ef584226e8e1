#pragma once

#include <filesystem>

#include "base/files.hpp"
#include "net/mesh.hpp"
#include "os/logic_loop.hpp"
#include "protocol/control_messages.hpp"

namespace keelhold {

// What the programs of an image have in common: a fresh key, a lease for it, a disk, the mesh, and an end.
// From its start the process exits by itself when its input closes or its lease ends, even if its logic
// hangs.
//
//   auto process = LeasedProcess::start(Role::vault, argc, argv);
//   Vault vault(process->cluster(), process->identity(), process->loop(), process->files(), process->mesh());
//   process->mesh().start(vault);
//   process->run({.poll = [&] { return vault.poll(); }, .report = [&] { return vault.report(); }});
class LeasedProcess {
 public:
  struct Duties {
    std::function<Time()> poll;
    std::function<FromProcess()> report;  // asked ten times a second
    std::function<void(const Drain&)> on_drain;
    std::function<void(const ToProcess&)> on_witness_news;  // any other message
  };

  using Screen = Expected<> (*)(const Cluster&, Files&);

  // Reads --genesis and --dir, sends Born, and waits for a valid Grant. If any of that fails, it says why and
  // exits. A disk that is named by --unused-dir instead must pass `screen` first.
  static std::unique_ptr<LeasedProcess> start(Role role, int argc, char** argv, Screen screen = nullptr);
  ~LeasedProcess();

  const Cluster& cluster() const;
  const Identity& identity() const;
  const Grant& grant() const;
  LogicLoop& loop();
  Files& files();
  const std::filesystem::path& directory() const;  // of those files
  Mesh& mesh();

  // Sends a report now, between the regular ones.
  void report(FromProcess report);

  [[noreturn]] void run(const Duties& duties);

 private:
  struct State;
  explicit LeasedProcess(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace keelhold
