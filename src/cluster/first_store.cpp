#include "cluster/first_store.hpp"

#include "history/file_store.hpp"
#include "history/stored_history.hpp"
#include "vault/shell/bucket_config.hpp"

namespace keelhold {
namespace {

constexpr SegmentNumber segments_per_flush = 256;

// A name that is taken shows nothing: a copy that was cut short, or never synced, may bear it.
Expected<> store_intact(TreeShape shape, StoreReader& reader, StoreWriter& writer,
                        const EncodedObject& object) {
  WriteResult result = writer.create({object.id}, object.bytes);
  for (u32 copy = 1; result.status == WriteResult::Status::exists; ++copy) {
    const auto intact = StoredHistory(shape, reader).check(object.id);
    if (!intact && intact.error().kind == Flaw::Kind::unreadable) return failure("{}", intact.error().cause);
    result = intact ? writer.sync(*intact) : writer.create({object.id, copy}, object.bytes);
  }
  return result.is_stored() ? Expected<>{} : failure("{}", result.cause);
}

}  // namespace

FirstStores::FirstStores(TreeShape shape, const std::vector<std::filesystem::path>& stores,
                         std::size_t threads)
    : shape_(shape), builder_(shape), threads_(threads) {
  for (const std::filesystem::path& store : stores)
    stores_.push_back(
        {open_store(store), is_bucket_file(store) ? nullptr : std::make_unique<BatchWriter>(store)});
}

Expected<> FirstStores::write(const EncodedObject& object, bool is_batched) const {
  for (const auto& [store, batch] : stores_) {
    KEELHOLD_TRY(store);
    KEELHOLD_TRY(store_intact(shape_, *store->reader, is_batched && batch ? *batch : *store->writer, object));
  }
  return {};
}

Expected<> FirstStores::flush() const {
  for (const Target& target : stores_) {
    const WriteResult result = target.batch ? target.batch->flush() : WriteResult{};
    if (!result.is_stored()) return failure("{}", result.cause);
  }
  return {};
}

Expected<> FirstStores::finish() {
  return finish_all_but(0).and_then([&] { return flush(); });
}

Expected<> FirstStores::add(const SealedSegment& segment) {
  if (stores_.empty()) return {};
  writes_.push_back(std::async(std::launch::async, [this, segment] {
    EncodedObject object = encode_segment(shape_, segment);
    return write(object, true).map([&] { return std::move(object); });
  }));
  return finish_all_but(threads_);
}

Expected<> FirstStores::finish_all_but(std::size_t count) {
  while (writes_.size() > count) {
    Expected<EncodedObject> segment = writes_.front().get();
    writes_.pop_front();
    KEELHOLD_TRY(segment);
    for (const EncodedObject& above : builder_.add(segment->id.root, std::move(segment->summary)))
      KEELHOLD_TRY(write(above, true));
    if (builder_.pages().sealed() % segments_per_flush == 0) KEELHOLD_TRY(flush());
  }
  return {};
}

Expected<> copy_recovered_segments(const OpenPages& pages, Files& recovered, FirstStores& stores) {
  const TreeShape shape = pages.shape();
  FileStore source(recovered);
  std::map<SegmentNumber, Digest> roots;
  KEELHOLD_TRY(source.list(ObjectKind::segment, 0, [&](const ObjectId& id) {
    roots[id.node.number] = id.root;
    return true;
  }));
  OpenPages named(shape);
  while (named.sealed() < pages.sealed()) {
    if (!roots.contains(named.sealed()))
      return failure("this host needs segments {} to {}: copy them here", named.sealed(), pages.sealed() - 1);
    named.add(roots[named.sealed()]);
  }
  if (named.roots() != pages.roots()) return failure("its segments are not part of the recovered ledger");

  StoredHistory history(shape, source);
  for (SegmentNumber number = 0; number < pages.sealed(); ++number) {
    const StoredHistory::ChunkRun run = history.chunks({{0, number}, roots[number]}, 0, shape.chunks());
    if (run.flaw)
      return failure("segment {} is not part of the recovered ledger: {}", number, run.flaw->cause);
    Bytes entries;
    for (const Bytes& chunk : run.chunks) entries.insert(entries.end(), chunk.begin(), chunk.end());
    KEELHOLD_TRY(stores.add({number, roots[number], std::make_shared<const Bytes>(std::move(entries))}));
  }
  return stores.finish();
}

Expected<> add_recovered_objects(TreeShape shape, Files& recovered, FirstStores& stores) {
  FileStore source(recovered);
  StoredHistory history(shape, source);
  const auto files = recovered.list();
  KEELHOLD_TRY(files);
  for (const std::string& file : *files) {
    const auto name = object_in_file(file);
    if (!name || name->id.kind > ObjectKind::page) continue;
    if (history.check(name->id) != *name) return failure("{} is damaged: copy it here again", file);
    auto bytes = recovered.open(file)
                     .and_then([](const auto& opened) { return opened->size(); })
                     .and_then([&](u64 size) { return source.read({*name}, 0, size); });
    KEELHOLD_TRY(bytes);
    KEELHOLD_TRY(stores.write({name->id, std::move(*bytes)}));
  }
  return {};
}

}  // namespace keelhold
