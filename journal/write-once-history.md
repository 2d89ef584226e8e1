# History that is written once

Topic: History

The first design cut history into shards, and rebuilt each shard like a replica: a new process on a wiped disk copied all of it, every period.
That is 150 MB/s a seat for 180 GB. At the peak rate a seat gains 135 GB a day, so the copying outgrows any network within weeks. It also took
about 2,800 lines, most of them rules for when a disk may be wiped, and ten of our recorded bugs were in those rules.

**Decision.** Each seat has one store, in which nothing is changed or deleted, and which no sandbox can write. The vault is a process without a disk, and is
replaced each period like a door. Old bytes are proved again, and never moved. [The internals](../docs/internals/history.md) say how.

## What else was considered

| Option | Why not |
|---|---|
| Keep the disks writable, and check them each period | An attacker empties each in turn. The window of vulnerability must then cover a whole refill, and reads still grow |
| Let the vault upload by a one-time URL, or accept any bytes under their own hash | It adds a grant and deletes later, as radosgw allowed. Or it fills the store with junk for seven years |
| Let the vault build the indexes, or let a repair replace a file | It poisons, or replaces, the same object in each seat in turn |
| A wiped hot tier that counts as a copy | It brings back every rule for wiping, and adds no safety |
| An erasure code across seats, 2 of 4 | It halves the bytes. But only two pieces are sure when a segment becomes safe, so taking one seat hides it |
| A stored feed for each member | Three times the bytes, to spare a rare scan |

## Numbers

These are from a prototype, on 37 segments that `bench` made at 30,000 transfers a second, on one core of a busy Xeon.

| Bytes an entry | Plain | zstd-1 by chunk | **Transposed by byte, then zstd-1** | A column for each field |
|---|---|---|---|---|
| Format 1 (a shard's file took 93.1; zstd-19 of a whole segment, 48.8) | 86 | 47.7 | **42.5** | 39.6 |
| With feed numbers: fixed widths; varints | 111; 67.7 | 55.6; 53.7 | **48.4**; 52.1 | |

Transposing knows no field, so it works on every format. It is why format 2 has a fixed head and no varints. Rows, summaries and headers add 3.6 bytes.
Seven years at the peak rate then take 345 TB a seat.

A segment's tree takes 31 ms, its rows 40, packing 27 and unpacking 8. So a checker admits 58 MB of entries a second on a core, and needs 5% of one at the peak rate.

The live state used to list every segment's root: 488 MB at 10^12 entries. The open pages take 19 KB. In a sparse tree of 3.1 x 10^12 entries, with nothing cached,
the real code needs 5 reads for a receipt and 9 for an old verdict (`tests/unit/history/stored_history_test.cpp`).

## What changed while it was built

- **A page and its index are two objects.** An index can be written only when all its children are. If vaults had to claim it, one lost segment, or a refill
  that takes days, would stop every later segment from becoming safe. A page has only its children's roots, and is stored at once.
- **Small segments have a small fan-out,** 2^(`segment_bits`/2), so that tests reach several levels with a few hundred entries.
- **A header has no checksum.** Its roots must add up to the root in the object's name, and the rest is derived again.
- **The copy that counts is the last before a gap in the numbers.** One repair then outdoes junk under any number.
- **The vault asks the writer for its sync directly.** Through the checker, a broken checker could have forged the answer.
- **A vault confirms from two marks:** where 2f+1 replicas call the journal safe, and where f+1 do. A faulty seat can tell a vault more than it tells the replicas.
- **f+1 replicas' word alone makes a segment safe.** It used to need vaults that still offered it, since vaults' disks were wiped.
- **A pass of the scrub has a power of two of slots.** The clock picks the place. With any other length each new segment would move it at random.
- **The warden hands a vault's list of damage to its successor.** Otherwise an alarm would end with each period.

## What it costs

- Repair works on chunks of 256 entries. It used to need only one intact copy of each entry.
- Somebody with root on a store's host can empty a directory. History then survives only if each refill ends before that attacker moves on.
- A broken checker can leave junk for good, up to the writer's rate.
- A seat's vault hosts must share the store, so on separate machines it is a shared mount.
