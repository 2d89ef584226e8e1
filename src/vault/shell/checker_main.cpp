#include "vault/shell/checker_main.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include "base/overloaded.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/logger.hpp"
#include "os/seal.hpp"
#include "os/threads.hpp"
#include "vault/shell/bucket_lanes.hpp"

namespace keelhold {

void run_checker_if_asked(int argc, char** argv) {
  if (argc != 5 || std::string_view(argv[1]) != "--checker") return;
  ::prctl(PR_SET_DUMPABLE, 0);
  Logger logger(LogSource{.through_agent = true});
  if (!seal_code()) logger.exit(1, system_failure("cannot give up loading code").value().message);
  const auto cluster = load_cluster(argv[2]);
  if (!cluster) logger.exit(1, cluster.error().message);
  // The agent answers once it has limited this process's resources.
  if (u8 byte = 0; ::write(STDIN_FILENO, &byte, 1) != 1 || ::read(STDIN_FILENO, &byte, 1) != 1)
    logger.exit(1, "exiting: its agent has set no limits");

  const auto stop = [&](const Error& reason) { logger.exit(0, "exiting: " + reason.message); };
  const std::unique_ptr<StoreReader> reader = inherited_reader(argv[3], 2 * offer_lanes, stop);
  CallLanes to_writer(inherited_lanes(offer_lanes, offer_lanes), stop);
  RemoteWriter writer(to_writer);
  Checker checker(*cluster, *reader, writer);
  CheckpointChecker checkpoints(*cluster, *reader, writer, std::chrono::seconds(std::stoll(argv[4])));
  TailChecker tail(*cluster, *reader, writer);
  const Overloaded admit{
      [&](const TailOffer& offer) { return tail.admit(offer, Clock().now()); },
      [&](const Offer& offer) { return checker.admit(offer, Clock().now()); },
      [&](const CheckpointOffer& offer) { return checkpoints.admit(offer, Clock().now()); }};
  const std::vector<Descriptor> lanes = inherited_lanes(0, offer_lanes);
  std::vector<std::thread> threads;
  threads.reserve(lanes.size());
  for (const Descriptor& lane : lanes) {
    // A refill must not take a processor from the replicas, where they share a machine.
    threads.push_back(start_thread("check", Priority::lowered, [&] {
      stop(serve_offers(lane, TreeShape(*cluster),
                        [&](const AnyOffer& offer) { return std::visit(admit, offer); }));
    }));
  }
  for (const u8 heartbeat = 0; ::write(STDIN_FILENO, &heartbeat, 1) == 1;) std::this_thread::sleep_for(500ms);
  stop({"its agent has gone"});
}

}  // namespace keelhold
