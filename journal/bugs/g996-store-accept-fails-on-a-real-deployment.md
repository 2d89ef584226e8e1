# G996: `store accept` fails on a real deployment

**How it showed.** It is the only way on when payments stop at `max_unsafe_history` for a lost segment. Under the shipped unit, with the store in its default place, it said that "nothing is mounted" where no volume had ever been.
Where it did run, as root under umask 077, it reported success and locked the agent out of its store.

**Found by** a model testing the operator's pages.

**Cause.** Inside the unit, `stores` is a mount point, and the agent records it as a volume. The command runs outside. And it wrote its marks as whoever had called it.

**Fix.** A store that bears the seat's mark is accepted whatever the record says. A bare mount point has no mark, and is still refused. Root first becomes the owner of the host's home.

**Rejected.** Recording no volume for a mount from the same file system. An operator's own bind mount is one too, and can be missing.

**Test.** `test_root_accepts_a_units_store`.

**Cost.** None.
