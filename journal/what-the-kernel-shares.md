# Bounding what the kernel counts by user or by machine

Topic: Rebuilds

A process makes 24 spare `epoll` instances before it seals itself, and can make none afterwards, so the limit on open files also limits its watches. The filter refuses the other ways
to take what the kernel shares, and the agent limits connections to each address. The memory of sockets' buffers is still bounded only for the whole machine.

## The problem
A review put 15,000 event counters into one `epoll` instance after another. It reached its user's limit of 29 million watches, after which the agent's own `epoll_ctl` failed, and the kernel took 44 s
to free them after the kill. So we went through the list of allowed calls, and asked of each what it takes that no limit of ours counts. [The result](../docs/internals/sandbox.md#what-the-kernel-shares) is a table.

## Watches
Only the chosen option was built.

| Option | Why not |
|---|---|
| A user for each sandbox | It needs privileges, and the kill would still take 44 s |
| Measuring `/proc/PID/fdinfo` | Reading millions of lines takes seconds, during which the process goes on |
| Allowing `epoll_ctl` only on low descriptor numbers | A thread that waits on an instance keeps it alive after it is closed, and its number can be used again |
| Counting `epoll_create1` in the network guard | A host may run without that guard |
| **Spare instances, made before the seal** | Chosen. It needs nothing of the agent, and costs nothing for each event |

A replica starts up to 12 + f event loops after the seal (22 at the most seats), a door up to 10 and a vault 2. The bound is loose, because an honest process watches a file in one instance and an attacker in all:
1.9 million watches, where a full door needs 40,000. Freeing 608,000 took 1.15 s on a loaded machine, from which we estimate 4 s for all.

## A wrong guess
We took the limit on open files for a limit on files. It limits descriptors. A thread that waits in `poll` holds each of its files, and a trial showed that a socket stays open when another thread then closes it.
So 1,024 threads could have held 65,536 files each, and all their watches. `poll` now takes at most 7 descriptors. Keelhold's own code in the sandbox waits with `epoll`.

## Local ports
The guard allowed 1,000 connections a second, and the machine has 28,000 local ports for each destination. A process could hold them all, and keep the other bays of its host from calling that peer.
The guard cannot see a connection end, so it limits the rate: 1,000 at once and 10 a second for each address. An honest process calls a peer that is down 4 times a second. With leases over 45 minutes this is no longer a bound.

## What is left
A process can fill its sockets' buffers up to the machine's `tcp_mem`, about 9% of its memory. We did not try this, since it cannot be confined to one process.

| Option | Why not |
|---|---|
| Small buffers, forced by the guard | A door's connection may hold 512 KiB, and 20,000 of them 10 GB, which is all that a machine with 110 GB allows. Smaller ones would slow links with a long round trip |
| Measuring, and killing | Closed and unaccepted connections hold buffers but have no descriptor. And gateways that fill an honest door's buffers could have it killed |
| A memory cgroup for each process | It counts buffers, but needs a delegated cgroup, and its limit would have to be below `tcp_mem` |
