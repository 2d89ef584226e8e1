# R1016: A host that ran on through its seat's restore ignores the warden

**How it showed.** A seat was restored from snapshots while its vault host was paused. The host came back without a restart. The seat then had no vault until somebody restarted that agent.

**Found by** a model testing the core, on real processes.

**Cause.** An agent ignores an order whose serial is not above the last that it took for the bay. The restored warden counted on from the snapshot, and took the higher serial in the agent's report for an order that was still under way.
[R802](r802-a-late-host-sets-a-restored-warden-back.md) had made it overtake the lost states, but not the lost orders.

**Fix.** A warden counts on from the highest serial that an agent reports, and sends an ignored order again under a new one. So the agent gets just what it would have got after a restart.
A wipe that is sent again must prove anew that the disk's journal was continued. A serial in the upper half of the term's range is not believed, or one agent could use them all up.

**Cost.** None.

**Tests.** `RestoredWardens.*`. Mutants `lost-serials-not-overtaken` and `ignored-order-not-repeated`.
