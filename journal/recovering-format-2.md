# Recovering a ledger of format 2

Topic: Operators

What this entry calls format 2 is today's format 3. That name [went to an earlier release](bugs/w600-two-layouts-were-both-called-format-2.md).

## The problem
`recover` promises that no balance and no spent key is taken from a survivor: it works them out from the journal. That journal may now begin in format 1, whose ledger the servers no longer have.
Its entries come in groups that must not be cut, and the ledger gives out ids that callers remember.

## Format 1 without its ledger
| Option | Against |
|---|---|
| Start from the upgrade's first state | Nothing keeps that file for years, and invented history has none |
| Link the upgrade's frozen ledger | It executes orders and not entries, and would be in the warden's program |
| **Use the audit's rules, and add up the three things that those have no use for** | For format 1 entries, `recover` and `audit` now share their mistakes |

The three are each book's admissions, its last payment from an outbox, and the era. For every saved cluster of 0.1.0, a test holds the result to the upgrade's own state, byte for byte.
One field is in no entry: when format 1 ended. It comes from the believed checkpoint, or else from the nearest entry. It only decides from when a gateway may forget its old keys.

## Where the journal ends
Logs end with a block, but a store ends with a segment, which can cut a call, the closing of a window or a run of expiries. The ledger's replay applies the last two at their first entry and cannot go back.
Replaying a second time up to the cut would double the work. So entries are held back until their group is whole.

## Ids
A lost block may have told ids, so each book's ids leap to the time in microseconds. The design did that in every recovery. It is done only when the findings are not Complete:
otherwise every id that was told is in the journal, and a recovery that lost nothing would add an entry for each book and call those not proved. The genesis file's bytes are fixed, so it cannot count them apart.

## Locks that may be forged
The rule was "one id has one verdict, so it takes two to pay twice". It now counts keys, so a lone lock on one batch of 1,000 transfers is executed where it was refused.
A key can still get through twice, if its second copy claims to have read the ids of a rival block, and the ring has turned over in between. Stopping at every repeated key would also stop at each honest retry after `behind`,
and give up saved transfers. So `recover` stops only if the second copy has read further, and more calls than the ring holds lie between the two.

A stop order outside any block is executed, as a revocation is: it pays nobody, and without it a stolen key could spend.
