#include "host/open_store.hpp"

#include <csignal>

#include "history/watched_reader.hpp"
#include "host/sandbox.hpp"
#include "os/threads.hpp"
#include "os/whole_directory.hpp"
#include "vault/shell/bucket_config.hpp"
#include "vault/shell/bucket_lanes.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {
namespace {

constexpr Duration dying_time = 24h;

// The call that finds a lane broken fails, and says why.
void ignore(const Error& /*reason*/) {}

struct BucketProcess {
  BucketProcess(ProcessHandle started, std::vector<Descriptor> write_lanes)
      : handle(std::make_shared<ProcessHandle>(std::move(started))), lanes(std::move(write_lanes), ignore) {}
  BucketProcess(const BucketProcess&) = delete;

  ~BucketProcess() {
    handle->signal(SIGKILL);
    start_thread("reap", Priority::normal, [dying = handle] {
      if (dying->wait(dying_time)) dying->reap();
    }).detach();
  }

  std::shared_ptr<ProcessHandle> handle;
  CallLanes lanes;
  RemoteWriter writer{lanes};
  std::unique_ptr<StoreReader> reader;
};

Expected<OpenStore> open_bucket(const std::filesystem::path& file, std::size_t sandboxes) {
  const std::size_t readers = std::max<std::size_t>(sandboxes, 1);
  const std::string program = program_beside("keelhold-store");
  Launch launch{program,
                {program, "store", "serve", file, "--readers", std::to_string(readers)},
                {-1, -1, STDERR_FILENO}};
  launch.descriptors.resize(first_lane_descriptor, -1);
  std::vector<Descriptor> served;
  std::vector<Descriptor> write_lanes;
  OpenStore open{.lanes = std::vector<std::vector<Descriptor>>(readers)};
  for (std::size_t lane = 0; lane < offer_lanes + readers * read_lanes; ++lane) {
    auto ends = CellStream::open();
    KEELHOLD_TRY(ends);
    launch.descriptors.push_back(served.emplace_back(std::move(ends->inside)).get());
    (lane < offer_lanes ? write_lanes : open.lanes[lane % readers]).push_back(std::move(ends->outside));
  }
  auto started = spawn(launch);
  KEELHOLD_TRY(started);
  const auto process = std::make_shared<BucketProcess>(std::move(*started), std::move(write_lanes));
  open.writer = {process, &process->writer};
  if (sandboxes > 0) return open;
  process->reader = bucket_reader(std::move(open.lanes.front()), ignore);
  return OpenStore{{process, process->reader.get()}, open.writer};
}

}  // namespace

Expected<OpenStore> open_store(const std::filesystem::path& store, std::size_t sandboxes) {
  if (!is_bucket_file(store))
    return OpenStore{directory_reader(store), directory_writer(store),
                     std::vector<std::vector<Descriptor>>(sandboxes)};
  // An agent has called prepare_store(), on a thread that may block.
  if (sandboxes == 0) KEELHOLD_TRY(prepare_store(store));
  return open_bucket(store, sandboxes);
}

Expected<std::shared_ptr<StoreReader>> open_existing_store(const std::filesystem::path& store) {
  if (!is_bucket_file(store)) {
    if (!is_directory(store)) return failure("{} is not a directory", store.string());
    const auto is_foreign = [](const std::filesystem::path& entry) {
      return entry.filename() != "lost+found";
    };
    const auto has = [&](ObjectKind kind) { return exists(store / name_of(kind)); };
    if (!has(ObjectKind::segment) && !has(ObjectKind::page) && !has(ObjectKind::checkpoint) &&
        !has(ObjectKind::owner) &&
        std::ranges::any_of(std::filesystem::directory_iterator(store), is_foreign))
      return failure("{} is not a store: name the directory that has `segment` in it", store.string());
  }
  return open_store(store).map([](const OpenStore& open) { return with_retries(open.reader); });
}

std::filesystem::path store_shown(const std::filesystem::path& store, const std::filesystem::path& home) {
  return is_bucket_file(store) ? home / bucket_stand_in : store;
}

Expected<> prepare_store(const std::filesystem::path& store) {
  if (is_bucket_file(store)) return load_bucket_config(store).map([](const BucketConfig& /*config*/) {});
  const auto made =
      make_directory_with(store, name_of(ObjectKind::owner), std::filesystem::file_type::directory);
  if (!made) return failure("cannot make the store {}: {}", store.string(), made.error().message);
  return {};
}

}  // namespace keelhold
