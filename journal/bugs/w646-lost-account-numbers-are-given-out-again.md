# W646: Account numbers and positions that a recovery lost are given out again

**How it showed.** A restore from stores lost the opening of Alice's account 1000. Another member's next opening got that number, and with it her wages. A position that a member was told can likewise come to name another hold or payment.

**Found by** a model testing the operator's tools, and one testing the clients.

**Cause.** A recovery that is not Complete makes each book's ids leap. The next account number and the next position stay where the surviving journal ends.
Gateways [refuse the retry of an old key](w673-a-retry-after-a-recovery-pays-a-stranger.md) that names such a number. A new key is not stopped.

**What was weighed.** None of these was built.

| Cure | What stands in the way |
|---|---|
| Positions leap | A position is a leaf's index in the journal's Merkle tree. A lost day at peak would need 2.6 billion fillers, or holes in every proof, segment and page |
| Account numbers leap | They index a dense table in the ledger, the audit and the checker, and nothing bounds how many the operators opened meanwhile. It needs a new kind of entry, and ranges in all three. This is the cure to try |
| `recover` opens filler accounts for a suspended member | Those entries use up operators' serials, by which orders of unknown outcome are repeated safely |

**Test.** `test_a_lost_account_number_is_not_given_to_another_member`, which is expected to fail.
