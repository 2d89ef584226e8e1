# A replica that outlived its lease

Topic: Rebuilds

Each agent forks a watchdog, which kills a process at its lease's end without needing the agent. A process talks to its agent through
sockets instead of pipes, may make only listed system calls, and gives up loading code before it reads anything. Its memory, files and threads are
limited with rlimits, and a host without a sandbox refuses to serve unless it is told to.

## The problem
A review ran its own code in a replica. It called `splice` from an idle socket into the log pipe, which waits with the pipe's lock held. The
agent's next `read` of that pipe waited for the lock, although it was non-blocking, and the agent has one loop. The code then replaced the replica with
`execve`, which removed the thread that exits at the lease's end. It was still running after 359 s, on a lease of 55 s.

Three things had each been assumed to cover for the others: the process ends itself, the agent kills it, and a list of forbidden calls keeps it harmless.

## Who kills
Only the last option was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A thread of the agent | `SIGSTOP` stops every thread |
| A kernel timer that kills the agent, and so its processes | It kills the host's other bays too. And an agent that waits for a pipe's lock does not die even of `SIGKILL`, as a test later showed |
| `alarm()` before starting bubblewrap | The lease is signed after the process starts, and the alarm cannot be moved |
| systemd's `RuntimeMaxSec`, or a cgroup | Not there under `keelhold up`, or in most containers |
| A watchdog for each process | A vault host has up to 128, and each would be forked from an agent that holds its key and an image |
| **One watchdog for each agent** | Chosen. It is forked before the agent has threads or a key, and had 1.4 MB resident |

The agent sends it a pidfd, since a pid can be reused, and two deadlines: by the wall clock, and by the time since boot. The first to pass counts, so no step of the
clock postpones the kill. At first this happened only with the grant of the lease, on the argument that a process reads nothing before then. But a replica screens an
unused disk first, so the watchdog also gets a deadline at the start, which the lease's replaces.

With the agents of a seat and its replica stopped by `SIGSTOP`, on a real cluster:

| | The replica |
|---|---|
| Before | Still there 15 s after its lease's end, when the trial stopped |
| Now | Gone after 0.6 s. Of that, 0.5 s lets an agent that runs kill first, and log the reason |

## Sockets, not pipes
Forbidding `splice` stops this attack. But a pipe's writer also holds the lock while it takes a page fault, so the class would remain. The reader of a Unix socket
takes no lock that the writer can hold while it sleeps. With sockets, and `splice` allowed again, the attack's test passes; with a pipe it fails.

Sockets bring a danger of their own, which we reasoned about but did not try: `sendmsg` can pass the agent a descriptor that lingers when it is closed. So `sendmsg` and `SO_LINGER` are not on the list.

## The list of calls
[The first filter](sandbox.md) listed what is forbidden, for fear that a rare call missing from a list of allowed ones would fail in every seat at once. That fear still shapes the new one:
a refused call returns `ENOSYS`, and does not kill. The list was drawn from the images' imported symbols and the source. It was checked with `strace -f -Z` on two seats of
four, for a minute of load and three rebuilds of each seat, with the three variants, their drill images, and the thread sanitizer's. The only call refused was `clone3`, on which the C library
falls back to `clone`. A path that those runs and the tests do not take could still need more. The filter's cost in latency was not measured.

Loading a program needs `execve` and executable mappings, so the first filter must allow them. The image adds a second filter as its first act. That trusts the image, but only at a
time when it is the approved bytes and has read no input. The agent's unit had to allow the `seccomp` call for this: Debian 12's `@system-service` does not include it.

## Limits
`RLIMIT_DATA` is closer to the memory in use than `RLIMIT_AS`, but does not count pages that were written and then made read-only. So the limit is on address space, and shared mappings,
whose pages can outlive their addresses, are refused. The thread sanitizer reserves 126 TB as it starts, so the agent counts the allowance from what is mapped when it grants the lease.

With 2 million accounts and 6,000 gateways at 15,000 transfers a second, on 32 cores, the largest of four replicas had:

| | Peak | Default limit |
|---|---|---|
| Address space | 2.9 GB | 16 GB |
| Memory in use | 0.3 GB | |
| Threads | 41 | 1,024 |

## What is left
The network, processors and the sum of a disk's files were [limited later](limits-without-privileges.md). [The threat model](../docs/auditor/threat-model.md#code-that-runs-in-a-replica) lists what remains.
