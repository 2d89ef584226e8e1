# Upgrading in place, from a stopped cluster

Topic: Operators

In this and other early entries, "format 2" is the ledger that was [released as format 3](bugs/w600-two-layouts-were-both-called-format-2.md).

## The problem
607c68a6 wrote no version into any file. Its codec has no optional fields, so one new field makes a file undecodable, and that release took such a file for damage:
a replica disowned its disk, and an agent wrote over its records. Witnesses then changed the log, the checkpoint's first page and the warden's state, and the ledger of
format 2 changes the rest. A ledger that members rely on has to get across with its id, its keys, its receipts and its history.

## Options
| Option | For | Against |
|---|---|---|
| Roll, with servers that read both formats | No stop | Every server keeps two ledgers, two logs and two warden's states for good, and they are the attack surface. A cluster in which some seats have witnesses and others marks has no safety argument |
| An order that closes the old ledger, and a switch of versions | The end is decided by consensus | The old release has no such order, so it takes a release in between, which every cluster must run |
| `recover` into a new cluster | It exists | A new genesis file. Every gateway must swap it, old receipts name another cluster, waiting payments are held, and it may give up transfers |
| **Stop, find the end as `recover` does, convert, sign one motion** | Servers know one format. The genesis file stays | A stop, and a frozen copy of the old readers |

Only the last was built.

## The frozen copy
The plan allowed 7,000 lines, for a copy of the log's reader, the ledger and all of `recover`'s salvage. `src/format1` has about 1,700, since most of that is for
what an upgrade must never do: trust a seat, accept its locks, read on past damage, or give blocks up. In any doubt the old release can still be started, and repairs
itself. So a log is intact or it is not counted, and every dispute is a refusal. The copy also takes the state from the checkpoint that f+1 seats hold, and does not
replay the whole journal: `audit` does that afterwards, by another statement of the rules. Its tables are plain vectors, since a checkpoint's pages, back to back, are just their rows.

It keeps the cache of recent verdicts and the results' tree, about 80 lines that no balance needs. With them the last header is the very one that gateways saw, and a
test can replay 367 blocks of a fixture and compare one hash with a later checkpoint's.

## What we added to the plan
- **Old copies.** The plan had each machine refuse a motion if a log there had executed a later block. But the first disk goes on a seat's first replica host, and after one
  rebuild that host has no old log. If the old release ran again after the disks were copied, the wardens and first hosts would all have taken the motion, and served
  without the later transfers. So the motion says how far each intact log reached, and every warden and agent compares that with its own marks. The same marks show a
  rolled-back disk on one machine. They lag: a test that cut the last 100 blocks off a loaded cluster's logs went unnoticed, and one that cut 300 is refused.
- **The first disk carries the operators' signatures.** A replica screens an unused disk against the genesis file, which says nothing of an upgraded state. Passing the digest down
  from the warden would have changed its state and its grant for one start. The signatures on the disk need nobody's word.
- **`format = 1` is the fence.** The old programs refuse any setting that they do not know, and the new ones any format but 2. So one line stops both while a machine is half done.
  A separate mark in each home outlives a configuration that somebody puts back.
- **A revoked gateway's skipped ids are voided too.** A thief can leave gaps below an honest outbox's waiting ids, and nothing could later prove that such an id has no entry.
  `audit` had refused any entry of a revoked gateway. It now takes a void run that lies below one of its decided ids.
- **One host fills a seat's whole store.** The plan had each vault host write the segments that it held, and the vault fetch the rest. But every seat spreads its shards over
  its hosts in the same way, and a store need not be shared among them. All seats' running vaults could then lack the same shard. So the first vault host refuses until it is shown every segment.
- **A seat keeps the term of its seated replica,** even if a new warden is appointed. We first meant to raise it to the new term, but a new warden that finds its own term
  in the roster concludes that another has served it, and exits.

## The fixtures
They were made before any format changed. The first set had no checkpoint but the founding's, since a few hundred transfers never earn one: we found that only by counting
the records' kinds. Forcing checkpoints with reads took the set from 3.9 to 10.8 MB, nearly all of it signatures in logs. Rebuilding the seats afterwards dropped those logs, and left 3.1 MB.
In the cluster that was killed under load, the release went on to execute one request more than the disks had locked. Nobody had been told of it, so either end is right.

## Not measured
The time for a large ledger. The upgrade checks each segment against its root on one core, twice on one machine, and packs them on all.
