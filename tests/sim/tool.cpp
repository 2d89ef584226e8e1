#include "sim/tool.hpp"

#include <set>

namespace keelhold::sim {
namespace {

class NodeLinks final : public ToolShell::Links {
 public:
  NodeLinks(FakeNode& node, const PublicKey& key) : node_(node), key_(key) {}
  ~NodeLinks() override {
    for (const DoorId door : dialled_) node_.hang_up(door);
  }

  void attach(DoorLogic& logic) override { logic_ = &logic; }

  DoorId dial(const Address& address) override {
    const auto door = std::make_shared<DoorId>();
    DoorLogic* logic = logic_;
    *door = node_.dial(
        address, key_,
        {.on_up = [=](const PublicKey& key) { logic->on_door_up(*door, key); },
         .on_message = [=](FromDoor message) { logic->on_door_message(*door, std::move(message)); },
         .on_down = [=] { logic->on_door_down(*door); }});
    dialled_.insert(*door);
    return *door;
  }

  void send(DoorId door, const ToDoor& message) override { node_.send_to_door(door, message); }
  void close(DoorId door) override { node_.hang_up(door); }

 private:
  FakeNode& node_;
  PublicKey key_;
  DoorLogic* logic_ = nullptr;
  std::set<DoorId> dialled_;
};

}  // namespace

Tool::Tool(Stage& stage, Duration skew, std::function<void(Tool&)> command)
    : runtime_(stage.scheduler, stage.runtime_options("tool", skew)),
      node_(stage.network, runtime_, tool_site),
      thread_([this, command = std::move(command)] {
        await(Turn::command);
        command(*this);
        ended_ = true;
        give(Turn::scheduler);
      }) {
  runtime_.drive([this] { return poll(); });
  let_command_run();
}

Tool::~Tool() {
  killed_ = true;
  if (!ended_) let_command_run();
  thread_.join();
}

std::unique_ptr<ToolShell::Links> Tool::links_for(const SigningKey& key) {
  return std::make_unique<NodeLinks>(node_, key.public_key());
}

bool Tool::run_until(const std::function<Time()>& poll, const std::function<bool()>& is_done,
                     Duration patience) {
  if (!killed_ && !is_done()) {
    wait_.emplace(Wait{poll, is_done, runtime_.now() + patience});
    give(Turn::scheduler);
    await(Turn::command);
    wait_.reset();
  }
  timed_out_ = timed_out_ || !is_done();
  return is_done();
}

Time Tool::poll() {
  while (wait_) {
    const Time wake = wait_->poll();
    if (!wait_->is_done() && runtime_.now() < wait_->deadline) return std::min(wake, wait_->deadline);
    let_command_run();
  }
  return never;
}

void Tool::let_command_run() {
  give(Turn::command);
  await(Turn::scheduler);
}

void Tool::give(Turn turn) {
  const std::scoped_lock lock(mutex_);
  turn_ = turn;
  turn_changed_.notify_one();
}

void Tool::await(Turn turn) {
  std::unique_lock lock(mutex_);
  turn_changed_.wait(lock, [&] { return turn_ == turn; });
}

}  // namespace keelhold::sim
