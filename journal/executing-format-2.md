# Executing format 2 on one thread

Topic: The ledger and its gateways

What this entry calls format 2 is today's format 3. That name [went to an earlier release](bugs/w600-two-layouts-were-both-called-format-2.md).

## The problem
The aim is 120,000 single calls a second over 100 million accounts, so one thread has 8.3 us for each. A single touches about seven places that no cache holds: two accounts, their pages' addresses, its book, its place in the
ring's index, and the book and place of the call that it pushes out. Taken one after another at 100 to 200 ns, those are about 1 us. The computing is a few hundred ns: closing a window, which misses nothing, takes 210 ns an entry.

    build/bin/keelhold-ledger-bench --accounts 100000000

It has 1,000 members and 60,000 gateways, makes 500,000 operations of each kind with a few busy accounts, and checks every verdict. The figures are ns for each entry: the median of three alternating runs, with the worst in brackets.
The machine was a 32-core EPYC with a load of 30 to 40 from other work, so only the large differences mean much.

| | First version | Now | Now, on huge pages |
|---|---|---|---|
| Single transfers | 1,880 (1,970) | 1,340 (1,610) | 1,020 (1,140) |
| with both texts at full length | 2,120 (2,500) | 1,880 (2,360) | 1,590 (1,680) |
| just after a snapshot | 5,980 (6,790) | 1,260 (1,550) | 1,460 (1,480) |
| just before one | not measured | 2,570 (2,830) | 2,090 (2,120) |
| In calls of 1,000 | 920 (960) | 690 (790) | 520 (600) |
| Holds | 2,480 (2,540) | 2,290 (2,450) | 1,750 (2,230) |
| Captures, with 500,000 open | 7,830 (8,550) | 3,600 (3,730) | 2,810 (3,540) |
| Expiries | 1,370 (1,510) | 1,880 (2,500) | 1,430 (1,700) |
| Returns | 7,570 (8,350) | 2,530 (2,740) | 2,210 (2,720) |
| Restoring 3 GB, in seconds | 2.3 (2.5) | 5.8 (6.1) | 6.9 (8.8) |

Leaves add about 650 ns, which another thread can take. Taking a snapshot pauses for 40 to 80 ms.

## What each change gained
The three changes were measured together, but each acts on its own rows of the table.

**Holds and returns: a hash index and a heap, in place of two trees.** We began with `std::map` and `std::set`, guessing that a tree would do for a tenth of the traffic. A capture then took a whole single's budget, since each look-up
is about 19 dependent misses. The index halves captures and cuts returns to a third, and neither allocates any more. Expiries got slower, since a heap sifts where a tree only steps. The trees are in
[alternatives/holds-in-trees.patch](alternatives/holds-in-trees.patch).
We did not use Boost's flat map, which rehashes now and then when entries come and go. The index hashes with SipHash under a secret seed, because callers choose keys. It still pauses when it doubles.

**Copying all pages ahead.** With only 64 MiB [copied ahead](ledger-pages.md), nearly every transfer after a snapshot copies two pages. That is 6 us, and at the aim it leaves no headroom. Copying all of them makes it 1.3 us.
The costs: memory for the state twice, each write goes to two places until the snapshot (2.6 us), and a restore copies every page.

**Prefetching in two steps, and for the ring.** At 100 million accounts the list of pages is 5.7 MB, so a prefetch itself waited for memory. Now the address is fetched two commands ahead and the row one ahead.
The ring keeps each row's hash, and fetches what it will drop four calls ahead. Singles went from 1.9 to 1.3 us, and calls of 1,000 from 0.9 to 0.7.

## What is left
The profile is flat, and its largest part is the prefetch of accounts, which we put down to page-table walks. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gave the last column, a quarter less for singles. That is for the images' allocators to decide.

A plain transfer allocates nothing. A text of more than 15 bytes allocates twice, in decoding and in its entry. Inline buffers would make every operation 600 bytes long, so we left that.
Members are plain rows, encoded only by a snapshot, since nearly every entry writes two of them.
