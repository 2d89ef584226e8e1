# R738: `KeelholdDiskFilling` does not see a store's disk

**How it showed.** A store had a file system of its own, as the guide asks, with 5% free. The metrics showed the room of the agent's home, and nothing warned before `store_full`. Stores of one size fill in all seats together.

**Found by** a model testing deployments.

**Cause.** The agent measures only its home.

**Fix.** The thread that watches the store measures it too, since a store may hang. The agent reports whichever file system has the smaller share free, so the alert and the messages are unchanged.

**Rejected.** A series of its own, which would need a new version of two messages and a new rule in every Prometheus.

**Test.** `test_the_metrics_show_that_a_stores_disk_is_filling`, in the soak.
