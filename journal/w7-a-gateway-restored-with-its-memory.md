# W7: A gateway that is restored with its memory pays twice

**How it showed.** A machine is put back to a snapshot of its memory and disk. A key that it paid after the snapshot pays again, or an equal payment is called settled although it is unpaid.

**Cause.** The process still has its session and its origin, so the ledger does not fence it off, and it is not checked again. It gives out the same ids under the same origin.

**Open.** No fix has been built. The gateway cannot notice by itself, since all that it knows was restored. The ledger would have to keep a running hash of each gateway's keyed entries,
and execute an order only if it quotes that hash. That allows a gateway one paying request in flight, and changes the journal's format.

**Tests.** `RestoredMachine.WithItsMemory*` are expected to fail. `WithoutItsMemory*` is their control.
