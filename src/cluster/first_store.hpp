#pragma once

#include <deque>
#include <filesystem>
#include <future>

#include "history/store_builder.hpp"
#include "host/open_store.hpp"

namespace keelhold {

// Fills stores with a whole journal, before the cluster runs. It packs each segment once, on another thread.
// What a store has already is checked and synced, and gets another copy if it is damaged. So a run that was
// cut short may be repeated.
class FirstStores {
 public:
  FirstStores(TreeShape shape, const std::vector<std::filesystem::path>& stores, std::size_t threads);

  // Every segment, in order. It must have its root.
  Expected<> add(const SealedSegment& segment);
  Expected<> finish() { return finish_all_but(0); }
  // For an object that is packed already.
  Expected<> write(const EncodedObject& object) const;

 private:
  Expected<> finish_all_but(std::size_t count);

  TreeShape shape_;
  std::vector<Expected<OpenStore>> stores_;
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
