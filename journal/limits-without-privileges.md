# Limiting network, disk and processors without privileges

Topic: Rebuilds

The agent makes every `connect`, `bind` and `listen` on behalf of a sandboxed process, after checking the address against a table by role. It measures each process's
files about once a second and kills one that has too much, and it keeps each process off at least one processor. None of this uses cgroups or root, so it works the same under systemd, in a container and under `keelhold up`.

## The problem
After [the watchdog](outliving-a-lease.md), an attacker's code could no longer stay. But while it ran it could call agents, wardens and the internet, listen on a successor's port, fill the host's
file system and spin on every processor. The agent has no capabilities, and Debian 12's kernel is 6.1. In each table below, only the chosen option was built.

## The network
| Option | Why not |
|---|---|
| Landlock | Its network rules need Linux 6.7, and name ports but no addresses. The attacker's server would listen on 7101 |
| nftables, or a cgroup's BPF filter | Both need privileges, and the first changes the whole host's firewall |
| `IPAddressAllow=` in the unit | It names addresses but no ports, so agents stay in reach, and it binds the agent too |
| A network namespace for each process | Joining it to the host takes root, or a relay that copies every byte |
| The process asks the agent for sockets | As strong, but every library that opens a socket would have to be taught |
| **seccomp user notification** | Chosen. Linux 5.8, no privileges, addresses and ports, and no change to the process |

The agent copies the address once and makes the call itself, on a copy of the process's socket. Letting the process go on after a check would let another of its threads change the address.
`listen` is checked too, since on a socket that is not bound the kernel picks a port. Reading a process's memory, or connecting its socket, can wait for as long as it likes, so each process has a thread that nobody waits for.

It has two costs. A process whose agent is stopped opens no new connection. And a host that a seat adds must now be listed at every agent, where before a lease was enough to announce it.

## The disk
Quotas and mounting a file system need root, so the agent measures. Adding up the directory is not enough. We thought of these ways round it:

| The attacker | The answer | Tested |
|---|---|---|
| Deletes a file and keeps it open | Its descriptors are measured too | yes |
| Deletes a file and keeps it mapped | Files cannot be mapped once the image is sealed | yes |
| Opens it in a thread with descriptors of its own | The filter refuses such threads | yes |
| Ends its first thread, which empties `/proc/PID/fd` | It is killed after three such measurements | yes |
| Renames a file for ever, so that it is never where it was listed | The directory is read in one call, and the inode is sought again, 50 times. Then as above | yes |

A replica forbids debugging, which gives its `/proc` files to root, and would hide its descriptors from an agent that is not root. They go to the root of the process's own user namespace if there is one, so the sandbox now maps the agent's
user to 0. Tests that run as root would never have shown this, so these drop their privileges first.

## Processors
| Option | Why not |
|---|---|
| A cgroup's `cpu.max` | It needs a delegated cgroup, which `up` and most containers lack, and it stops a busy replica for the rest of each period |
| `RLIMIT_CPU`, or killing a process that uses too much | Load alone would kill every honest replica at once |
| **Affinity** | Chosen. The filter already refuses `sched_setaffinity` |

What matters is that the agent, the watchdog and the sandbox's init can always run, so the default takes away one processor. Its effect on latency was not measured.

## What went wrong
We took it for harmless that a process cannot connect while its agent is stopped. `test_follower_paused_for_long_catches_up` showed otherwise: the thread that waited in `connect` was also the one that accepts, so
a replica that had lost its links never got new ones. Dials now start on a thread of their own.

The first test set `max_memory` to 1 GB, and the replica died of it before any attack on memory: the limit is on address space, and a few dozen threads reserve that much for stacks and arenas.

A review with native code then found three more ways, all through things that the process shares with others by way of the kernel:

| The attacker | What happened | Now |
|---|---|---|
| Hangs up on an accomplice, on a socket without `SO_REUSEADDR` | The connection outlived the process, and nobody could listen on its port. By repeating its last packet every 20 s, the other end kept that up for all of a trial of 240 s | The guard sets the option, and the process's own calls for it do nothing |
| Takes a file lease on the genesis file | Nobody else could open it without waiting up to 45 s. Under `up`, all seats start their processes from that one file | The sandbox holds a copy |
| Spins in 1,000 threads on a host with two processors | The watchdog killed only the init, which then waited for a processor. The process died 0.6 to 2.8 s after its lease | The watchdog kills the process too: 0.51 to 0.52 s. Five runs each |

## What is left
What the kernel counts by user or by machine has [an entry of its own](what-the-kernel-shares.md).
A process can talk to whoever connects to it. It can write for a few seconds beyond its limit, and nothing limits its rate of I/O.

## A flood by way of the agent
An agent reported to its warden whenever a replica changed its phase or a door began or ceased to serve, and each report repeated the process's evidence, which could fill a frame of 64 KiB.
A process that sent one large report and then changed its mind without pause had a real agent send 2,290 reports, 142 MB, in 2 s, to a warden that the process may not call itself.
Now only its first 16 changes are reported at once, and evidence is not passed on, since wardens ask replicas for it. We did not choose a least gap between reports, because
that would delay an honest successor, whose phases follow each other closely.
