# R624: Vaults leave their full stores for good

**How it showed.** After a power cut, the hosts with the stores came back 320 s after the rest. Every vault had moved to an empty store, and all seats raised `history_lost` for good, beside four whole stores.
Late first hosts did the same after an upgrade. A new warden left a complete store for the first host's empty one. A host whose disk had gone read-only was never left.

**Found by** models testing deployment and upgrades, on real processes. `up` shares each seat's store, and so hid all four.

**Cause.** The warden remembered one host, overwrote that when it moved, and knew nothing else about any store. It took a host for usable as long as its agent named some variants.

**Fix.** Each agent reports whether its store is empty, partial or filled, and why it cannot be used. While the main store is not known to be whole, a second vault serves the other stores that hold anything.
A filled store takes the place of one that is not, and a whole one of one that is only filled. The remembered host just says where to look first.
A host is left once it has had no leased vault, or no writable store, for five minutes. Both are the agent's word, so a hostile vault still cannot start a refill.
A vault on an empty spare [claims nothing](w621-a-mount-point-takes-the-only-copies.md), so going back strands no segment.

**Rejected.** Always choosing the fullest store. Two stores of a seat can each lack a part that only the other has, in all seats alike, and then only serving both heals them. Counting would also list a whole store on idle hosts.
Serving every store at once: peers keep four links to a seat's vaults, which two stores use up during a rebuild. So further spares take turns.

**Cost.** A second vault while history is incomplete, and the room that its store takes as it catches up.

**Tests.** `SeparateStores.VaultsReturnToTheFullStoresAfterALongOutage`, `SeparateStores.TwoStoresThatEachLackAPartAreMerged`, `VaultStores.*`, and in the soak `test_vault_follows_the_data.py`.
