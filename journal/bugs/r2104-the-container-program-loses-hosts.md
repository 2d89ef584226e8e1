# R2104: The container program loses hosts, or leaves an intruder's files

**How it showed.** After a power cut, three of a seat's four new hosts had an empty `agent.toml`, and the seat stayed dead. A home that was a link kept an intruder's file, and was called fresh.
Run through `sudo` as the guide says, the program wiped a host and made none. Under `up`, it put an old `warden-list` back.

**Found by** a model testing fresh hosts.

**Cause.** It synced a draft, which `mv` then copied to another file system. `find` does not follow a link that it is given, and fails if it cannot return to its working directory. It would also have failed at a mount point.
The recycler handed on copies of the public files, which were copied back over any that had changed meanwhile.

**Fix.** The program resolves its paths and leaves its directory. It deletes what it can, and then lists what is left: anything but mount points and root's closed folders stops it before it makes a key.
Each file is written beside its place, and every folder is synced. The recycler hands on links.

`sync -f` would be shorter. But it writes back the whole file system, and under `up` every replica's log is on that.

**Test.** `test_container_program.py` runs as another user from a closed directory, with the home a link to its own file system. It kills the program before each command. It cuts the power after the last and after every sixteenth, and in the soak after each.
