# R2100: A kill leaves an empty folder, which `recover` takes for a missing volume

**How it showed.** `test_two_seats_of_four_are_lost_and_then_three` failed once: `recover` said that a host's `disks` "is empty, as if its volume were not mounted".

**Found by** [repeating the tests](../races-in-the-tests.md) on a full machine.

**Cause.** An agent made `disks`, and then the bay in it. A kill between the two left a folder that cannot be told from a mount point.
Two more folders had the same gap, and a wider one. `witness` was made by the agent, and stayed empty until the witness's process had started. A store stayed empty until its agent had marked it.

**Fix.** `make_directory_with` fills a folder under a name that ends in `.partial`, syncs it, and renames it. The three begin with a bay, the lock file and `owner`. The inventory passes over a store's draft.

**Cost.** Two more syncs, once in a host's life.

**Test.** `test_a_kill_leaves_no_empty_folder.py` kills three agents, each at one of those steps, and then recovers.
