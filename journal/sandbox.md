# Running exactly the approved bytes, and leaving nothing behind

Topic: Rebuilds

**The problem.** An image's digest must be checked before each start, but a file can change between the check and `exec`.
And a replica that was broken into must die when it is told to, or when its agent does.

All options here were weighed on paper. What was chosen is tested with a program that tries to get out.

**The image.** Holding the file open stops a rename, but not a write. So the agent reads the program into memory, hashes that,
and hands those bytes to bubblewrap, which puts them on a read-only mount that only the sandbox sees. It costs one copy of the
program in memory for each process. Images are filed by digest, so an upgrade never changes a file that a start may be reading.
The system's libraries are not covered by the digest: they belong to the host, which is trusted.

**Dying.** With the replica as the first process of its pid namespace, bubblewrap would report its pid directly. But the
signal on a parent's death is a setting of the process itself, which it can clear. So bubblewrap's own small init stays first,
the filter forbids tracing it, and its end takes the namespace with it. The agent finds the replica's pid as init's child.

**One process on a disk.** An agent that has just been restarted knows nothing of its predecessor's processes, which may still be
dying. Init holds a lock for the bay, and a start or a wipe waits for that.

**The filter** first listed what is forbidden, not what is allowed ([that was a mistake](outliving-a-lease.md)). Variants have different allocators and runtimes, and a list of
allowed calls that misses a rare one would fail in every seat at once. The namespaces are the wall; the filter closes the doors
in it that are best known.

**Wiping** shrinks each file 8 MiB at a time, with pauses, on a thread of its own, since freeing gigabytes in one transaction
can hold up every sync on the file system. It follows no link, because the disk's last user was perhaps the attacker.

A review then tried three more things from the disk's side, and all worked:

| Left on the disk | What it did | Now |
|---|---|---|
| Directories nested 5,000 deep | Every wipe failed with "File name too long", so the host was lost to its seat for good | The filter forbids `mkdir` |
| A default access list on the disk's own directory | It outlived the wipe, and no later process could open a file that it had written | A wipe replaces the directory, unless that is a mount point |
| Files that are only holes | 4 ms of pause for each, without limit | Pauses go by the blocks in use |
