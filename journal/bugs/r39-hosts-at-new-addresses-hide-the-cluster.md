# R39: Hosts at new addresses hide the cluster from itself

**How it showed.** Hosts were replaced at new addresses, as the guide says, and then something restarted. If every replica was on such a host, restarted wardens saw no header and raised `cluster_silent`.
If all replica hosts were new, nothing was ever rebuilt again. If the vault hosts were new too, the replicas never met, and the cluster never served again, with every disk intact.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** Wardens, processes and tools began with the addresses in the genesis file, and learned of others only from somebody whom they had found there.

**Fix.** Wardens reach each other without the genesis file, so each reading of a clock now names the sender's replica hosts that are not in it. A warden probes those of every seat, and passes them on with
each grant. The process dials them for as long as it lives. Vaults and doors call the replicas, which introduce the rest as before. The sandbox allows no more than it did.

A list only says where to look, and has at most eight hosts, so a faulty warden gains little that it could not do by signing leases. An address counts as the seat's whose replica has answered there under a lease for it.

`admin` and `audit` also look at the hosts in their directory's `warden.toml` files, as `recover` already did, and the poll for the roster follows the leases that it is shown. `status` and the console ask only wardens.

A gateway that has only the genesis file still needs a door there: see [G5](g5-added-hosts-hide-the-cluster.md). That fix had left out seats without doors. Their replicas now prefer hosts in
the genesis file, and raise `doors_hidden` elsewhere.

Two simpler fixes fall short. A warden that probed only its own hosts would see the cluster through its own replica, which may be the one that it must replace. An agent's `more_replicas` does not say whose
a host is, which a caller must know, and nobody needs to keep it where `restrict_network` is off.

**Tests.** `test_hosts_at_new_addresses.py`, `AddedReplicaHosts.*`, two of `RosterWatches` and one of `MeshDirectories`. The simulator's hosts never move.

**Cost.** Clock readings and grants have one more field, and so has the warden's state, which holds grants. An empty added host is dialled as often as one in the genesis file. A replica host that an agent does not list
raises `forbidden_address` there before any replica runs on it. A seat without doors uses its added hosts only as spares. Speed was not measured.
