# G5: Added door hosts hide the cluster from new gateways

**How it showed.** Once every seat's door had moved to a host that was added as the guide says, a new gateway found no door, and no alarm was raised.

**Found by** a review at commit cfc5235.

**Cause.** A gateway that knows no lease dials only the hosts of the genesis file (`endpoint_discovery.cpp`), and a warden places doors without regard to that.

**Fix.** A successor goes to an address in the genesis file unless another of the seat's doors serves at one, or it has just failed there. While a seat's doors serve and none
is at such an address, its warden raises `doors_hidden`.

A tester of that fix found that a power cut, or one crash of each door, still moved every door to the added host until its next turn. So a seat that is hidden now moves a door back as soon as
such an address is free, trying every 30 s.

**Tests.** `test_added_hosts_hide_the_cluster.py` and `AddedDoorHost.*`. The first waited for each door to move to the added host, which is the fault. It now waits for the door to be rebuilt.

**Cost.** If the genesis file names one door host for a seat that runs one door, that door is rebuilt in another bay of the same host, as it was before a host was added.
