#pragma once

#include <deque>
#include <filesystem>
#include <future>

#include "history/store_builder.hpp"
#include "host/open_store.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {

// Fills stores with a whole journal, before the cluster runs. It packs each segment once, on another thread.
// What a store has already is checked and synced, and gets another copy if it is damaged. So a run that was
// cut short may be repeated.
class FirstStores {
 public:
  FirstStores(TreeShape shape, const std::vector<std::filesystem::path>& stores, std::size_t threads);

  // Every segment, in order. It must have its root.
  Expected<> add(const SealedSegment& segment);
  // What was added may not be durable until this has succeeded.
  Expected<> finish();
  // For an object that is packed already. It is durable at once.
  Expected<> write(const EncodedObject& object) const { return write(object, false); }

 private:
  struct Target {
    Expected<OpenStore> store;
    std::unique_ptr<BatchWriter> batch;  // null for a bucket
  };

  Expected<> write(const EncodedObject& object, bool is_batched) const;
  Expected<> flush() const;
  Expected<> finish_all_but(std::size_t count);

  TreeShape shape_;
  std::vector<Target> stores_;
  StoreBuilder builder_;
  std::size_t threads_;
  std::deque<std::future<Expected<EncodedObject>>> writes_;
};

// Fills them from the folder that a recovery wrote, which is not trusted: nothing is stored unless the names
// of its segments add up to `pages`, and each segment is checked against its name.
Expected<> copy_recovered_segments(const OpenPages& pages, Files& recovered, FirstStores& stores);
// For stores that have the earlier segments: adds each object of that folder, if it has the root in its name.
Expected<> add_recovered_objects(TreeShape shape, Files& recovered, FirstStores& stores);

}  // namespace keelhold
