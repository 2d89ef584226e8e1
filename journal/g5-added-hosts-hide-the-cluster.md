# G5: Added door hosts hide the cluster from new gateways

**How it showed.** Once every seat's door had moved to a host that was added as the guide says, a new gateway found no door, and no alarm was raised.

**Cause.** A gateway that knows no lease dials only the hosts of the genesis file (`endpoint_discovery.cpp`), and a warden places doors without regard to that.

**Open.** No fix has been tried. A warden could keep one door on a host of the genesis file, and raise an alarm when it cannot.

**Tests.** `test_added_hosts_hide_the_cluster.py`, whose case `every_seat` is expected to fail.
