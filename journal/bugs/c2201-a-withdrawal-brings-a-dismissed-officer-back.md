# C2201: A withdrawal brings a dismissed officer back

**Found by** a model testing the operator's tools.

**How it showed.** Delegation 2 was abandoned, and its withdrawal signed as number 3. An officer was then dismissed by another number 2. Anybody could submit the withdrawal, which appointed that officer again.

**Cause.** A withdrawal restated the present under a number above the next change's. Those of addresses and of wardens did the same. That of a stop order read its target before the serial, so a revocation in between was undone.

**Fix.** A withdrawal takes the abandoned number, which is the next change's too. Where it must skip numbers, the directory notes that. A stop order's withdrawal reads the serial first. [The decision](../withdrawals-take-the-abandoned-number.md) has the options, and what is left.

**Cost.** A withdrawal no longer displaces its motion if that has come into force first.

**Tests.** `test_withdrawals.py`. The mutants are `withdrawal-outranks-a-dismissal` and `dismissal-ignores-a-skipping-withdrawal`.
