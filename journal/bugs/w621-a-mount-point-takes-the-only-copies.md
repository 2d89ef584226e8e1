# W621: An empty mount point takes the only copies of new segments

**How it showed.** The stores' volume was not mounted at one start. The agents made new stores in the mount point, the vaults claimed new segments, and the replicas deleted theirs.
Mounting the volume hid those segments, and `history_lost` stayed.

**Found by** a model testing the cluster's surroundings, on real processes.

**Cause.** Nothing marked a directory as a seat's store, and nothing remembered that there had been one. A missing store was made anew, and counted from its first object.

**Fix.** A store names its cluster and seat in an object under `owner/`, so directories and buckets share the code. The host's home records the store's path and its volume's mount point.
An agent refuses a used store that is missing, one whose volume is not mounted, and another seat's or cluster's. The alarm names the step for each.

That cannot tell every mount point from the empty directory with which the guide replaces a lost store. So the second rule is that **a new store counts only once it has held the whole journal**.
Until a census has shown that, its vault claims nothing, and replicas keep their segments. The agent then adds a second mark. A store with segments and no mark counts at once, on a host that has recorded none:
that is what `provision`, `recover` and earlier releases leave.

**Rejected.**
- A command that must bless each replacement. It would break the documented step, and would not protect a host's first start, or a vault that moves to an empty spare.
- No claims from any store with a gap, which needs no marks. One chunk that is lost everywhere would then stop all payments at `max_unsafe_history`.
- A random id for each store. A seat's older store, or its backup, must be usable, and the census finds what it lacks.

**Cost.** A seat does not help to make segments safe while it refills. If history is lost for good and more than f stores are new, an operator must run `keelhold store accept`.
A store that was deleted needs its `mkdir`, which the guide always asked for. `spec/store.pml` is unchanged: no step in it is forced, so it covers a vault that withholds its word.

**Old copies.** An old copy of the seat's own store has both marks, and at first it counted at once. So the home also records where the store's segments ended. A store that lacks more than the last of those is new again, until a census has found it whole.
It gets a further mark that says so, since its other hosts must agree, and new segments would soon hide the gap. That costs one listing at each look, and a small write for each segment.

**What cannot be told.** A copy that lacks nothing is the same as a store that was moved, and must count. Going back from it to the original is a rollback of that store, which the agent then reports as a new one.
If that is done in every seat, copy the newer files over: names never clash.

**Tests.** `test_nothing_is_written_into_the_mount_point_of_a_stores_volume`, `test_empty_directories_in_place_of_all_stores_take_no_only_copy` and `StoreIdentities.*`.
