#pragma once

// Signed requests that survivors hold outside any block. A lost block may have executed one. But it may as
// well have declined, cancelled or withdrawn it, and its sender then sent another in its place. Nothing
// on the disks tells these apart, so stragglers are listed for their senders to check, and not executed.

#include "disaster/left_out.hpp"
#include "disaster/remains.hpp"
#include "execution/state_machine.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

class Stragglers {
 public:
  // The batches up to `executed` are known to be in blocks.
  Stragglers(const Cluster& cluster, const Remains& remains, const std::optional<Chain>& executed);

  // Takes each entry of the journal in turn, and forgets the calls that it records.
  void drop_recorded(ByteView entry);

  // Executes what only shuts somebody out, in a block of its own at `time`, and lists the rest. First come
  // `version`, `restated` and any later delegation, unless the ledger has them.
  LeftOut finish(Ledger& ledger, Time time, const Delegation& restated = {}, LedgerVersion version = 0) &&;

 private:
  struct Signed {
    GatewayId gateway = 0;
    PublicKey key{};
    Call call;
  };

  template <class Command>
  struct Given {
    Command command;
    Delegation under;
  };

  void add(const GatewayCommand& command);
  bool may_be_admitted(const Ledger& ledger, const Signed& one) const;
  std::vector<Call> calls(const Ledger& ledger) const;

  std::map<std::pair<BookId, KeyDigest>, std::vector<Signed>> calls_;
  std::map<std::pair<u64, Digest>, Given<NumberedCommand>> orders_;
  std::map<Digest, Given<StopCommand>> stops_;
  std::map<std::pair<u64, Digest>, Delegation> delegations_;  // by number
  std::vector<CallOperation> recorded_;  // of the call that the journal has reached
};

}  // namespace keelhold
