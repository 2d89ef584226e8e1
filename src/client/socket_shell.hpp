#pragma once

#include "client/core/tool_shell.hpp"
#include "client/door_sockets.hpp"
#include "os/logic_loop.hpp"

namespace keelhold {

// A tool's I/O over real connections, on the thread that calls run_until().
class SocketShell final : public ToolShell {
 public:
  Runtime& runtime() override { return loop_; }
  std::unique_ptr<Links> links_for(const SigningKey& key) override;
  bool run_until(const std::function<Time()>& poll, const std::function<bool()>& is_done,
                 Duration patience) override;

 private:
  LogicLoop loop_{"client"};
  Handshaker handshaker_;
};

}  // namespace keelhold
