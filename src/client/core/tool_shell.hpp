#pragma once

#include <memory>

#include "base/runtime.hpp"
#include "client/core/door_links.hpp"

namespace keelhold {

// All the I/O of a tool whose calls block, such as `audit` or `admin submit`. The commands use sockets, and
// the simulator runs the same logic on its own network.
class ToolShell {
 public:
  class Links : public DoorLinks {
   public:
    // Before the logic's first poll.
    virtual void attach(DoorLogic& logic) = 0;
  };

  virtual ~ToolShell() = default;

  virtual Runtime& runtime() = 0;
  // Connections that prove `key`. They must not outlive the shell.
  virtual std::unique_ptr<Links> links_for(const SigningKey& key) = 0;
  // Delivers events and calls `poll`, as for a DoorLogic. False if `patience` ran out before `is_done` held.
  virtual bool run_until(const std::function<Time()>& poll, const std::function<bool()>& is_done,
                         Duration patience) = 0;
};

}  // namespace keelhold
