# G2215: Another key's stop keeps a sound key from being narrowed

**Found by** a model testing the operator's tools.

**How it showed.** A key had been under two gateways. One of them got its own key, which was stopped. `admit-gateway --rights` for the other was refused: "it may be stolen".

**Cause.** The ledger's `FindKey` reports any former holder that was ever stopped, under whichever key. That answer is attested, so it cannot change at version 3.

**Fix.** An admission that leaves a live gateway's key as it is lets nobody in, and skips that check. Sharing such a key with one more gateway is still refused: make a new one.

**Cost.** One read for each admission.

**Tests.** `test_another_keys_stop_keeps_no_key_from_being_narrowed`.
