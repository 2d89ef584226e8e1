# The key cache and the payer

Topic: The ledger and its gateways

## The problem
[Keys in the journal](keys-in-the-journal.md) leaves the gateway one duty: to say truthfully "no id of this book up to N has my key". A wrong "no" pays twice, and the ledger cannot notice.
The gateway must say it with no sync, from a disk that may be old, shared or damaged, for 31 days of keys. The outbox that this replaces fell from 14,000 payments a second to 6,700 as it grew,
and answered retried batches at 4,000 transfers a second against 51,000 or more for new ones.

The code is `src/client/core/book_payer.hpp` and what it includes. When this was written no program used it, so nothing here was measured through HTTP. Only the chosen design was built: the rivals were argued.

## The cache grows from the book's end, in both directions
| Option | |
|---|---|
| Load the files, and read forward from their end | The obvious way. But a gateway that comes back with a month-old copy cannot pay even a UUIDv7 until it has read that month |
| Any set of ranges | Every look-up must then reason about holes |
| **One range, which starts empty at the book's last id** | Chosen. Results and pages extend it forward. Pages or files extend it backward |

So a file is only a faster way to read back. An empty disk, an old copy, a sibling's files and a file that has gone all take the same path. A damaged file takes itself and all older parts out of the range;
the older files come back once its ids have been read again. Meanwhile text keys wait, and dated keys that are newer than the damage do not.

The range carries one time: every call before it had executed by then. That needs no search by date, and no rising dates. An entry that was dated in the future only makes the cache read further.

## Files
| Option | A new key costs | Why not |
|---|---|---|
| SQLite with no sync, or another store that writes in place | a walk down a tree | After a power cut it may lack a row and still open. That is the one failure that pays twice |
| Pages addressed by the digest's first bits, with no index | a read of each file | A stolen gateway key chooses its digests, and can overflow a page |
| Sorted pages, with only their last keys in memory (0.1 bytes a key) | a read of each file | 16 reads for each new text key, from 9 GB that the system may not cache |
| **The same, with a Bloom filter of 192 bytes for each page (1.4 bytes a key)** | no read, nine times in ten | Chosen |

A filter for each page, not for each file, can be written as a merge streams by, and is found by the same search as the page.

On a real disk, with one file of 20 million keys, in CPU time on a busy machine (a throwaway loop over `KeyFile`; ranges are of three runs):

| | |
|---|---|
| On disk | 29.7 bytes a key |
| Sorting and writing; merging | 0.19 us a key; 0.10 |
| Opening it | 68 ms |
| A key that is not there | 0.38 to 0.54 us, and 0.65% go on to read a page |
| A key that is there, in the system's cache | 7.2 to 9.5 us |

Neighbouring files merge when one is at most twice the other, and together they cover at most four days, so that old keys can go a file at a time. We ran that rule alone, in a script, for 70 days of a book
that holds 310 million keys. It kept 15.5 files on average and 19 at most, and wrote each key 13.5 times. So, computed for that book: 9.3 GB of disk, 450 MB of memory, about 8 us for a new text key, and a page read for one in ten.
A UUIDv7 skips every part that is older than its date, so a new one touches only the table in memory and the newest files.

The design had 24 bytes a key. We added 4 for the time, since "the oldest unexpired call counts" cannot be told from a file that spans four days.

## The cache holds ids, not positions
The design mapped a digest to its position. But a member's calls lie far apart in the journal and next to each other in its book. By id, 5,000 retried single payments take no more pages than their payments took commands,
and no ordering at all (`Paying.AnOnlyWriterReadsNothingAndRetriesShareTheirPages`). By position, each would take a page and a proof of its own. Retries that are scattered over the book still take one each.

## Files after a recovery
A file may be kept only if the journal still begins with the one that it was made from. The design called for a new kind of proof. We considered naming files after the genesis, which is safe, but makes every gateway read 31 days again
just when the cluster is weakest.

Neither is needed. A page's proof begins with the roots of the whole subtrees to the left of its first entry, and those do not depend on the size of the tree. With the leaf, they fix the whole journal up to that entry.
So a file stores their hash for its last id, and is loaded only if a page of one entry gives the same hash now. That costs one page for each file that is written or loaded. It is done at every start, so no path runs only after a disaster.

## Sharing a directory
There are no locks. Each file has a random name, and each process keeps its files open. A process removes any file whose ids one of its own files covers. If two cover the same ids, the lower name stays, so that two processes
never remove both. A mistake here could only cost reading again. Each process still merges for itself, so n processes write n times as much.

## The payer
- **Every command also reads the book.** That is one more operation. In return `behind` comes with how far to read, and a refusal with its reason. We [undid that later](one-gateway-for-all.md).
- **Results are believed in the order of their positions,** not of their arrival. Otherwise a door could hold back a result, and bring back an old admission or an old time with it.
- **No request waits for the cluster's first answer.** We meant to let it wait, as any client would expect. But a thief's request could then come during a revocation, and be signed under the next admission.
  The model never had this case, since its gateways take nothing in before they have met the cluster.
- **A dated key is checked against both clocks.** The gateway's is not enough: if the seats' clocks are slow, the entry is dated before the time from which other gateways search. The ledger's is not enough either, since operators can set it back.
- **A UUIDv7 is recognised by its form,** with no header. With a header, a caller that sent it only on the retry would make a gateway search less than the first attempt needs. The price is that a key of that form whose date lies ahead is refused until then.
- **A fresh random key that is `behind` scans the book** from its `read_to`, and keeps nothing. It cannot just take the newest id, since a copy of its command may have paid. Such keys [are gone now](one-gateway-for-all.md).

One limit remains. Keys expire by their entries' dates. If f + 1 seats' clocks are over a day slow and are then corrected, keys from that time last under 30 days.

## What the tests found
The tests of `tests/unit/client_core` all passed at their first run, which proved little. The 29 `payer-*` mutants then showed two holes in them:

- Taking `read_to` at signing, the model's best-known mistake, survived all the random histories. No link was ever short of room for long, so no call waited between its look-up and its signing. Only a scripted test caught it.
  The random test now has links that back up, and catches it too.
- A scan that began above a fresh key's `read_to` could count for that key, and no test noticed. That order of events is now scripted.

The random test has no recovery and no expiry. Those are scripted only.
