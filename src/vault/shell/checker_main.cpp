#include "vault/shell/checker_main.hpp"

#include <sys/prctl.h>

#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/logger.hpp"
#include "os/seal.hpp"
#include "os/threads.hpp"
#include "vault/shell/channels.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {

void run_checker_if_asked(int argc, char** argv) {
  if (argc != 4 || std::string_view(argv[1]) != "--checker") return;
  ::prctl(PR_SET_DUMPABLE, 0);
  Logger logger(LogSource{.through_agent = true});
  if (!seal_code()) logger.exit(1, system_failure("cannot give up loading code").value().message);
  const auto cluster = load_cluster(argv[2]);
  if (!cluster) logger.exit(1, cluster.error().message);

  const auto stop = [&](const Error& reason) { logger.exit(0, "exiting: " + reason.message); };
  const std::unique_ptr<StoreReader> reader = directory_reader(argv[3]);
  CallLanes to_writer(inherited_lanes(offer_lanes, offer_lanes), stop);
  RemoteWriter writer(to_writer);
  Checker checker(*cluster, *reader, writer);
  const std::vector<Descriptor> lanes = inherited_lanes(0, offer_lanes);
  std::vector<std::thread> threads;
  threads.reserve(lanes.size());
  for (const Descriptor& lane : lanes) {
    // A refill must not take a processor from the replicas, where they share a machine.
    threads.push_back(start_thread("check", Priority::lowered, [&] {
      stop(serve_offers(lane, TreeShape(*cluster),
                        [&](const Offer& offer) { return checker.admit(offer, Clock().now()); }));
    }));
  }
  for (std::thread& thread : threads) thread.join();
}

}  // namespace keelhold
