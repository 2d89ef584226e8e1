# W620: A store that is replaced by the guide stays empty, and is called complete

**How it showed.** An operator moved each seat's store aside, put an empty directory in its place, and went on once `status` was clean. It was clean at once.
When the old directories were discarded, all four stores were empty, and `audit` failed from position 0.

**Found by** a model testing the history, on real processes.

**Cause.** The vault and its checker read the directory that was bound into their sandboxes, wherever it had been moved. The writer went by the path. Only a write showed the difference,
and with default segments none came for minutes. The project's own test deleted the old directory at once.

**Fix.** The agent looks at what the path leads to twice a second, on a thread that may hang: device, inode and birth time, or a bucket's URL, and the store's marks. If that has changed, it kills the vault,
which ends `history_complete`. The writer checks the same before and after each write and sync, so no claim rests on the old store meanwhile. The path keeps its links unresolved, since a link can be pointed elsewhere.
An agent's home had the same fault, so an agent halts when its home's path leads elsewhere. `os/storage_identity.hpp` has the one check.

**Rejected.** Holding the directory open, and writing through that descriptor: the operator could then never unmount a volume, and the path would still have to be compared.

**Cost.** A few system calls a second on each vault host. For a bucket, one more process and one listing every 3 s.

**Tests.** `test_a_store_that_is_replaced_while_the_old_one_stays_is_refilled`, `test_an_agent_whose_home_is_replaced_ends`, and `StoreIdentities.NothingIsWrittenOrAcknowledgedOnceThePathLeadsElsewhere`.
