#include "history/local_history.hpp"

#include <set>

#include "protocol/limits.hpp"

namespace keelhold {

u64 chunks_per_slice(TreeShape shape) {
  return std::min(shape.segment_entries(), limits::entries_per_chunks_reply) >> shape.fan_bits();
}

// Anybody can ask for a root that no object has, so absence is nothing to look into.
Shortfall LocalHistory::shortfall_from(const std::optional<Flaw>& flaw) const {
  if (flaw && flaw->kind != Flaw::Kind::absent) hooks_.on_flaw(*flaw);
  return flaw && flaw->kind == Flaw::Kind::unreadable ? Shortfall::not_now : Shortfall::lacking;
}

void LocalHistory::read(const FetchRoots& request, std::function<void(Roots)> done) {
  using Reading = std::pair<Stored<std::vector<Digest>>, std::vector<Bytes>>;
  runtime_.run(
      queue_,
      [&stored = stored_, request] {
        Reading reading(tl::unexpected(Flaw{}), {});
        if (stored.shape().is_valid(request.node))
          reading.first = stored.roots({request.node, request.root}, &reading.second);
        return reading;
      },
      [this, query = request.query, done = std::move(done)](Reading reading) {
        auto& [roots, remnants] = reading;
        done(roots ? Roots{query, std::move(*roots)}
                   : Roots{query, {}, shortfall_from(roots.error()), std::move(remnants)});
      });
}

void LocalHistory::read(const FetchChunks& request, std::function<void(Chunks)> done) {
  const TreeShape& shape = stored_.shape();
  const u64 first = std::min<u64>(request.first, shape.chunks());
  const u64 count = std::min({u64{request.count}, shape.chunks() - first, chunks_per_slice(shape)});
  runtime_.run(
      queue_,
      [&stored = stored_, segment = TreeNode{{0, request.segment}, request.root}, first, count] {
        StoredHistory::ChunkRun run;
        if (count > 0 && stored.shape().is_valid(segment.id)) run = stored.chunks(segment, first, count);
        // An auditor's slice must come whole, also where chunks are small.
        std::size_t sent =
            count * stored.shape().fan_out() <= limits::entries_per_slice ? run.chunks.size() : 0;
        for (u64 bytes = 0; sent < run.chunks.size() && bytes < limits::chunks_reply_bytes; ++sent) {
          const auto remnant = std::ranges::find(run.remnants, first + sent, &ChunkRemnant::chunk);
          bytes += run.chunks[sent].size() + (remnant != run.remnants.end() ? remnant->packed.size() : 0);
        }
        // One remnant takes the room of its chunk.
        std::set<u64> seen;
        std::erase_if(run.remnants, [&](const ChunkRemnant& one) {
          return one.chunk >= first + sent || !run.chunks[one.chunk - first].empty() ||
                 !seen.insert(one.chunk).second;
        });
        run.chunks.resize(run.flaw && run.flaw->kind == Flaw::Kind::absent ? 0 : sent);
        return run;
      },
      [this, request, done = std::move(done)](StoredHistory::ChunkRun run) {
        done({request.query, request.first, std::move(run.chunks), shortfall_from(run.flaw),
              std::move(run.remnants)});
      });
}

void LocalHistory::look_up(const Sought& sought, std::function<void(StoredHistory::Findings)> done) {
  const auto* chain = std::get_if<ChainFrom>(&sought);
  if (chain != nullptr && hooks_.lacks && hooks_.lacks(chain->start >> stored_.shape().segment_bits()))
    return done({});
  runtime_.run(
      queue_,
      [&stored = stored_, &cover = hooks_.cover, sought] {
        return std::visit([&](const auto& kind) { return stored.seek(*cover(), kind); }, sought);
      },
      [this, done = std::move(done)](StoredHistory::Findings findings) {
        for (FoundEntry& found : findings.entries) tree_.extend(found.position, found.path);
        if (findings.flaw) hooks_.on_flaw(*findings.flaw);
        done(std::move(findings));
      });
}

}  // namespace keelhold
