# W646: Account numbers and positions that a recovery lost are given out again

**How it showed.** A restore from stores lost the opening of Alice's account 1000. Another member's next opening got that number, and with it her wages. A position that a member was told could likewise come to name another hold or payment.

**Found by** a model testing the operator's tools, and one testing the clients.

**Cause.** A recovery that was not Complete made each book's ids leap. The next account number and the next position stayed where the surviving journal ended, because each was also an index: into the table of accounts, and into the journal's Merkle tree.

**Fix.** A number is no longer its index. A `recovery` entry makes positions, account numbers and ids leap by one rule, to a mark that follows from [the recovery's date](w647-a-second-restore-repeats-ids.md). Tables, segments and proofs stay dense, and a short list of leaps turns one into the other.
The ledger itself declines a lost hold or account, whatever the client or the key. A return's original is checked by the HTTP gateway and the commands, as ever. The genesis file lists the leaps of positions, so that a receipt shows the same position offline. A file without leaps keeps its bytes and its id.
The gateways' [guard for old keys](w673-a-retry-after-a-recovery-pays-a-stranger.md) is deleted.

| Rejected | Why |
|---|---|
| Real gaps in the Merkle tree | A lost day at peak would need 2.6 billion fillers, or holes in every proof, segment and page |
| Filler accounts for a suspended member | They use up operators' serials, and nothing bounds how many were lost |
| Translating only in the HTTP gateway | The commands and the C++ library would still pay strangers |
| Account numbers in microseconds, like ids | Those have 16 digits. A spreadsheet rounds the last, and the payroll would pay a neighbouring account |

**Cost.** After such a recovery, positions have 16 digits and are no count of entries. A verifier of its own must read one more field of the genesis file. A request that names a lost number is declined, which uses its key up.

**What remains.** The NOT proved entries come before the leap. They must, since their gateways may have been told those very numbers, and [no disk shows](w648-what-no-disk-can-tell-recover.md) whether a rival block had them instead.
The stops that `recover` carries out come before it too, but no request can name their positions. Numbers of windows, serials and feeds go on from the surviving end. No member's payment names them, and a feed's cursor has a hash. A settlement does name its window: see [W1030](w1030-a-lost-windows-number-is-given-out-again.md).

**Tests.** `LostNumbers.*`, `Numberings.*`, `test_a_lost_account_number_is_not_given_to_another_member` and `test_one_backup_restored_again.py`. Mutants `recovery-reuses-accounts` and `recovery-reuses-positions`.
