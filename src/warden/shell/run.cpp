#include "warden/shell/run.hpp"

#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "os/process_lock.hpp"
#include "warden/shell/address_files.hpp"
#include "warden/shell/alarm_log.hpp"
#include "warden/shell/console.hpp"
#include "warden/shell/network.hpp"
#include "warden/shell/office.hpp"

namespace keelhold {
namespace {

constexpr Duration list_beat = 500ms;

}  // namespace

Expected<> run_warden(const std::filesystem::path& config_file) {
  const auto config = load_warden_config(config_file);
  KEELHOLD_TRY(config);
  const std::filesystem::path home = std::filesystem::absolute(config_file).parent_path();
  const auto lock = take_process_lock(home / "lock");
  KEELHOLD_TRY(lock);
  const auto cluster = load_cluster(config->genesis);
  KEELHOLD_TRY(cluster);
  if (config->wardens.size() != cluster->seats())
    return failure("{}: wardens: must have an address for each of {} seats", config_file.string(),
                   cluster->seats());
  const auto files = open_disk_files(home);
  KEELHOLD_TRY(files);
  const auto key = take_office(*cluster, *config, home, **files);
  KEELHOLD_TRY(key);

  LogicLoop loop(LogSource{"warden", {{"seat", config->settings.seat}}}, 1);
  Handshaker handshaker;
  WardenNetwork network(loop, handshaker, *key, *config);
  const auto warden = Warden::open(*cluster, config->settings, *key, loop, **files, network);
  KEELHOLD_TRY(warden);
  network.deliver_to(**warden);
  ConsoleServer console(loop, **warden, config->console, config->watcher, config->recycler);
  const Credentials credentials{.key = *key, .callee = HolderOf{key->public_key()}};
  const auto listener = Listener::open(loop, handshaker, config->listen, credentials, [&](Session session) {
    if (!network.accept_warden(session)) console.accept(std::move(session));
  });
  if (!listener)
    return failure("{}: set `listen` in {} to a free port of this machine", listener.error().message,
                   config_file.string());
  (*listener)->log_failures_to(loop);
  for (const Address& other : config->wardens) (*listener)->reserve_room_for(other.ip);
  AddressFiles address_files(**warden, loop, config->genesis.parent_path(), home);
  AlarmLog alarm_log(**warden, loop.logger());

  loop.info("keeping seat {}", config->settings.seat);
  Time next_list;
  loop.run([&] {
    if (const auto clock = check_not_set_back(loop.now()); !clock) loop.halt(clock.error());
    if (loop.now() >= next_list) {
      next_list = loop.now() + list_beat;
      if (const auto list = load_warden_list(config->genesis.parent_path())) (*warden)->learn(*list);
      address_files.poll();
    }
    const Time wake = std::min((*warden)->poll(), network.poll());
    console.answer(alarm_log);
    alarm_log.poll(loop.now());
    return wake;
  });
  return {};
}

}  // namespace keelhold
