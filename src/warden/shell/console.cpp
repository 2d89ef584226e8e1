#include "warden/shell/console.hpp"

#include <unistd.h>

#include "os/usage.hpp"

namespace keelhold {
namespace {

// Counted for each key, so that whoever has the watchers' cannot displace the office.
constexpr std::ptrdiff_t max_callers_per_key = 64;
constexpr Duration redial_beat = 25ms;
// A longer gap between two polls means that the caller stood still, which is not held against the wardens.
constexpr Duration own_pause = 2 * redial_beat;
constexpr FrameLimits warden_limits{.frame_bytes = 1 * kib, .send_queue_bytes = 4 * mib};
constexpr FrameLimits caller_limits{.frame_bytes = 4 * mib, .send_queue_bytes = 1 * kib};

// With a layout's seed, anybody can work out every address in that process.
void hide_layouts(WardenStatus& status) {
  status.incumbent.layout = {};
  if (status.successor) status.successor->layout = {};
  for (DiskStatus& disk : status.kept) disk.layout = {};
  for (DiskStatus& disk : status.vaults) disk.layout = {};
  for (DoorStatus& door : status.doors) door.process.layout = {};
}

}  // namespace

std::vector<std::optional<WardenStatus>> ask_wardens(const std::vector<WardenContact>& wardens,
                                                     const SigningKey& console_key, const ToWarden& question,
                                                     Duration limit) {
  using WardenLink = Link<WardenStatus, ToWarden>;
  EventLoop loop;
  Handshaker handshaker;
  std::vector<std::optional<WardenStatus>> answers(wardens.size());
  std::vector<std::optional<WardenLink>> links(wardens.size());
  const auto dial = [&](std::size_t index) {
    links[index].emplace(loop, handshaker, wardens[index].address,
                         Credentials{.key = console_key, .callee = HolderOf{wardens[index].key}},
                         caller_limits,
                         WardenLink::Handlers{[&, index](const PublicKey& key) {
                                                if (key == wardens[index].key)
                                                  return void(links[index]->send(question));
                                                links[index].reset();
                                              },
                                              [&, index](WardenStatus status) {
                                                answers[index] = std::move(status);
                                                links[index].reset();
                                              },
                                              [&, index](const Error& /*reason*/) { links[index].reset(); }});
  };
  Duration waited{};
  Time last_poll = loop.now();
  Time next_dial{};
  loop.run([&] {
    const Time now = loop.now();
    waited += std::min(now - std::exchange(last_poll, now), own_pause);
    const auto is_answered = [](const auto& answer) { return answer.has_value(); };
    if (waited >= limit || std::ranges::all_of(answers, is_answered)) loop.stop();
    if (loop.now() < next_dial) return next_dial;
    for (std::size_t index = 0; index < wardens.size(); ++index) {
      if (!answers[index] && !links[index]) dial(index);
    }
    return next_dial = loop.now() + redial_beat;
  });
  return answers;
}

void ConsoleServer::accept(Session session) {
  const bool may_rebuild = session.peer_key == console_key_;
  const bool may_recycle = session.peer_key == recycler_key_;
  if (!may_rebuild && !may_recycle && session.peer_key != watcher_key_) return;
  const auto has_same_key = [&](const auto& other) { return other.second.key == session.peer_key; };
  if (std::ranges::count_if(callers_, has_same_key) >= max_callers_per_key)
    callers_.erase(std::ranges::find_if(callers_, has_same_key));
  const u64 id = ++last_caller_;
  using CallerLink = Link<ToWarden, WardenStatus>;
  callers_[id].key = session.peer_key;
  callers_[id].link = std::make_unique<CallerLink>(
      loop_, std::move(session), warden_limits,
      CallerLink::Handlers{.on_message =
                               [this, id, may_rebuild, may_recycle](ToWarden question) {
                                 if (const auto* report = std::get_if<RecyclerReport>(&question)) {
                                   if (!may_recycle) return;
                                   warden_.on_recycler_report(*report);
                                 } else if (!may_rebuild && !std::holds_alternative<AskStatus>(question)) {
                                   return;
                                 }
                                 if (std::holds_alternative<AskRebuild>(question)) warden_.rebuild_now();
                                 if (std::holds_alternative<ConfirmDisks>(question)) warden_.confirm_disks();
                                 callers_.at(id).question = question;
                               },
                           .on_down = [this, id](const Error& /*reason*/) { callers_.erase(id); }});
}

void ConsoleServer::answer(AlarmLog& alarm_log) {
  for (auto& [id, caller] : callers_) {
    if (!caller.question) continue;
    if (std::holds_alternative<AskRebuild>(*caller.question) && !warden_.is_saved()) continue;
    if (std::holds_alternative<RecyclerReport>(*caller.question) && !warden_.has_answer_for_recycler())
      continue;
    WardenStatus status = full_status(warden_, loop_.now());
    status.usage = usage_of(::getpid());
    alarm_log.note(status);
    if (caller.key != console_key_) hide_layouts(status);
    caller.link->send(status);
    caller.question.reset();
  }
}

}  // namespace keelhold
