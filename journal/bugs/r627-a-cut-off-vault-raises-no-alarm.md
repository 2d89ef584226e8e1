# R627: A vault that is cut off stores nothing, and raises no alarm

**How it showed.** A vault's host could reach only its warden. After 60 s the store had 2 of 67 segments, with `missing: 0` and no alarm.

**Found by** a model testing under load, on real processes.

**Cause.** A vault counts what is missing against the journal that it has heard of, and the alarm rested on that count alone.

**Fix.** The warden compares the vault's journal with the attested header that it had itself 5 to 10 s ago. A vault that is behind that raises `store_incomplete`, and gets a successor, on another host if the store is shared.

**Rejected.** Moving to an empty spare for this reason. It is the vault's word, so a hostile one could start a refill.

**Cost.** A successor is tried about every 15 s while the fault lasts.

**Test.** `SeparateStores.AVaultThatHearsOfNoSegmentRaisesAnAlarm`.
