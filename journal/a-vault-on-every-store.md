# A vault on every store

Topic: History

## The problem
Without `shared_store`, a seat had a main store and spares. Its vault moved after five minutes without the main host. While the main store was not known to be whole, a second vault tried the spares in turn, and a better spare became the main store.
That took four timers, two sets of health, and a test for "main" in seven places. `up` never uses the mode, so few tests did, and [R624](bugs/r624-vaults-never-return-to-their-full-stores.md) was found late.
A seat whose vault host died also had no vault for five minutes, and then had to copy all of history.

## Options
| Option | Against |
|---|---|
| Require `shared_store`, or a bucket | Clusters that run without it could not upgrade |
| **Every store has a vault, always, and nothing moves** | A second copy of history in each such seat, which its replica must send |
| The same, with any number of stores | Peers keep four links to one seat's vaults, those of 0.3.2 too, and each link may hold megabytes ([C32](bugs/c32-a-hostile-seats-vault-links-fill-tcp-memory.md)) |

R624 had rejected this design for those four links, which two stores use up in a rebuild. But they are enough: two stores are replaced side by side, and three one at a time.
A seat with more has three served, chosen anew at every step, with no timer and nothing saved. A store that is usable beats one that is not, then one that holds anything, one that has lost nothing, a fuller one, and one that is served already.
So an idle store is served as soon as another has lost a part, but a hostile vault's word cannot start the filling of an empty one.

`StoreKeeper` is the old keeper without main and spare. `VaultKeeper` has one for each store, and adds up their words. The stored state is as before, so a warden can go back to 0.3.2, which takes the other stores' vaults for spares.

## What else had assumed one vault in a seat
- **Denials.** One vault's "I lack it" counted for its seat, although the seat's other store might only have been unreadable. With three such seats, a segment was called lost beside three good copies.
  A seat now denies only if all its linked vaults do. `SourceRound` has that rule, and who has had a turn, for both searches and downloads.
  Searches thereby gained the downloads' rule that a source which hangs up gets no new turn. Each keeps its own ranking and timeouts: one wants the first answer, and the other the whole of a damaged segment.
- **Checkpoints.** A replica sent one to one vault at a time, and a second vault's request ended the first one's copy. All stores want theirs at midnight, so it now keeps a file open for each.
- **The window of vulnerability** was unbounded after a move, by a saved flag. It now is whenever a seat with several stores has none that is served and known to be filled. That is stricter for a moment after the warden starts.

Safe segments needed no change: a seat's claim was already the highest of its vaults'.

## What it cost
We estimated 450 lines less. The warden has about as many as before, since the choice among four stores took the place of the moves, and `SourceRound` is new. What went is the state: no store has a role, and nothing waits five minutes.
