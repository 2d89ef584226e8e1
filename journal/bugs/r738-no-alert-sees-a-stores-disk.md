# R738: `KeelholdDiskFilling` does not see a store's disk

**Open.** No fix has been built.

**How it showed.** A store had a file system of its own, as the guide asks, with 5% free. The metrics showed the room of the agent's home, and nothing warned before `store_full`. Stores of one size fill in all seats together.

**Found by** a model testing deployments.

**Cause.** The agent measures only its home.

**The fix to try.** Measure the store too, off the agent's thread since a store may hang, and export a series that the alert covers.

**Test.** `test_the_metrics_show_that_a_stores_disk_is_filling`, in the soak, is expected to fail.
