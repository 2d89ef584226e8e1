# W1762: The audit trusts an admission's list of the gateways that share a founding key

**How it showed.** `Replays.RefuseEveryChangedBit*` flips each bit of a journal, and wants the audit to refuse it. It failed on an admission of version 3, and was made to skip that entry's key, rights, limit and sharers.

**Found by** the second reader of that change.

**Cause.** The audit does not know the founding's keys. So if more than f seats, or a flaw in the ledger, left a founding gateway out of the sharers, that gateway's rights and limit would go unaudited. The checker trusts the same list.

**Fix.** The audit reads `gateway-public-keys`, which the genesis file names by its digest, and works the sharers out itself. Without that file it stops at the first admission with rights, and asks for it. The checker takes the same file as `--gateway-keys`.

**Rejected.** Demanding the file always. Auditors of version 2 were told that the genesis file is enough, and no entry of that version depends on who shares a key.

**Tests.** `Replays.RefuseEveryChangedBit*` covers every byte again. `Replays.RefuseAnAdmissionThatHidesOrInventsAFoundingGatewayWithItsKey`, and the mutant `audit-without-founding-keys`.
