# R645: Stores that a recovery kept cannot be restored again

**How it showed.** The stores' last segment cut a batch in two, so `recover --keep-stores` gave that batch up, and the new cluster sealed another segment under the same number. The next `recover` called every seat a liar.
`audit --store` passed each store after reading 2,048 of its 12,288 entries.

**Found by** a model testing the operator's tools.

**Cause.** A segment's name carries no cluster, and a store removes nothing. Both readers took a number to have one version.

**Fix.** Where a segment may be another journal's, each reader finds out.

- `recover` executes each version on a copy of the ledger. The journal's own keeps the rules, and leads through the root in the genesis file. A seat that has only versions which were given up is not ahead, so those no longer force `--trust-seat` on a recovery from intact logs either. Two versions that both fit are still refused.
- `audit --store` asks the cluster to prove the segment's last entry. The audit's final comparison with the attested root is as before.

To put the cluster into every name was rejected: kept stores would have to be copied, which is what the flag avoids. To take the version with the later times was rejected, since a ledger's time can be set back.

**Tests.** `test_segments_that_were_given_up_mislead_neither_audit_nor_recover`.

**Cost.** For each segment in doubt, `recover` holds a second copy of the ledger's indexes, and the audit makes three more queries.
