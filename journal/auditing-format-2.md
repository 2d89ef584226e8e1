# Auditing format 2, and resuming an audit

Topic: Checking and measuring

What this entry calls format 2 is today's format 3. That name [went to an earlier release](bugs/w600-two-layouts-were-both-called-format-2.md).

## The problem
Format 1 had seven kinds of entry and four verdicts. Format 2 has 23 and 17, with holds, returns, caps and windows, and an upgraded journal has both formats.
An audit is worth something only if a mistake in the ledger is not repeated in it. And one that starts from entry 0 every time cannot keep up with years of history.

## Stating the rules again
| Option | For | Against |
|---|---|---|
| Call the ledger's own replay, as `recover` does | No new code | Finds a lying cluster, and no mistake in the ledger |
| Check each field of each kind where it matters | Exact messages | A field that nobody thought of goes unchecked |
| **Build the entry that should be there from what it says was asked, and compare the whole** | No field is left out, and a new one is compared at once | The message names only the group of fields |

The rules were written from `docs/auditor/entries.md`, the file of cases and the headers, without reading the code that judges or applies an entry. They agreed with the ledger at their first run, on every case and on
200 random runs of 1,000 commands. One sentence of the page was found inexact, by a comment in a header: time counts as set back only against a format 2 entry.
A test flips 10,000 single bits, and the audit must refuse each journal that the ledger's replay refuses.

The audit also checks what a replay of single entries cannot: that a due hold did expire. It tells blocks apart by their seeds. An entry that sets the time hides the time at which its block began, so there the last entry's time stands in.

A failed atomic call needs no look-ahead. Its first entry shows that it failed, so the operations before the reason are tried out, and taken back when the reason comes.

## Keys that are used twice
The ledger remembers 2^18 calls, and takes a gateway's word beyond them.

- **Failing on any repeat** was the first plan. But a stolen gateway key can write one, and every later audit would then fail for good, although the ledger had kept its rules.
  So a repeat within the ring fails the audit, and one beyond it is counted and reported.
- **Remembering every key** takes 16 bytes or more for each call: 166 GB a day at 120,000 calls a second. The span is 2^21 calls, and `--key-span` raises it.
- **A hash table** needs a secret seed, since gateways choose their digests. Sorting once in each span needs none, and its state is a plain list.

## Resuming
| Option | Against |
|---|---|
| Keep a copy of the journal (`--copy`) | It saves the fetching, but replays and hashes everything |
| Start from a replica's checkpoint | That is the state that the audit is there to check |
| **Save the audit's own state, with the right edge of the Merkle tree** | The auditor must guard that file |

Appending the new entries to that edge must give the attested root, which proves that the old ones are unchanged. The edge has at most 64 hashes. The list of every slice's root that it replaces would have taken 190 GB at 3 x 10^12 entries.
The file names the ledger and not the cluster, so it outlives a recovery, and fails if that lost an audited entry. It does not sample old entries to see that they are still held: the seats' scrubs do that.
