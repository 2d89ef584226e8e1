# Recovering from the survivors

Topic: Operators

**The problem.** With two of four seats lost, one of the two that are left may be the attacker's. Saved transfers hide in four places: in
checkpoints, in executed blocks, in blocks that a survivor only locked, and in batches that it held while the others decided without it.
The choices below were made on paper, and each is held by a scenario in `tests/scenario/salvage_test.cpp`.

**A new genesis file, not a new epoch.** Every signature covers the cluster's id, so a new id shuts out every old key at once, with no new
rule in any replica or verifier. The price is that gateways must be given the file. Their outboxes are tied to the ledger's first id, so they
carry on. The operators' signatures on the first list of images already gate a new cluster, so they gate a recovery too.

**Refusing, rather than taking the longest disk.** Votes sign blocks, and nothing on a disk signs a state. Logging attestations would not
settle it either, since rule 4 believes nothing on an ended lease. So a seat that is ahead looks the same whether it is honest or minting,
and the operators are asked.

**A wrong guess.** The first design followed a block on one seat's word if all its requests were signed by their gateways. That cannot mint,
but it can lose: a liar leaves out a saved transfer and puts in the same gateway's next order, whose floor voids it. It is now a dispute like
any other. Two honest survivors never need it, since one of them locked every decided block. Requests outside blocks are
[listed and not executed](requests-outside-blocks.md).

**Working the ledger out again.** A survivor's checkpoint gives only the journal. Balances and spent ids come
from executing every entry again. That takes longer than restoring pages, but a trusted seat cannot hide a changed balance or a cleared id
outside the journal, and the same code recovers from vaults alone.
