# A fresh host for every rebuild
Topic: Operators

**The problem.** A rebuild renews the process and the disk, and not the machine. With three hosts a seat, the replica is back on each every 48 minutes, so whoever escapes the sandbox once keeps getting the seat.
A script had shown that the protocol needs no change: it replaced a container after each of 12 handovers, in 0.8 to 1.6 s, by `join --replacement`, `replace-seat --keep-warden` and a restart of the warden.
But a host is also a witness, and holds the warden's state. [A model](rules-for-changing-keys-and-hosts.md) gave the first rules: one at a time, once the others have the record, and with a new key.

## Where a new host's key is kept
| Option | Result |
|---|---|
| In `warden.toml`, as the script did | Unsafe. A new host is empty, so it records whatever state it is sent. A warden whose state is old, and whose configuration is new, counts it towards a majority. `spec/host_keys.py` saves an old state in 11 steps that way, with three agents. And a warden whose whole directory is restored would know no replica host's key |
| **In the warden's state** | An old state has the old key, so it cannot reach the new host. It reaches the vault hosts, which are never replaced, takes the latest state from one, and so learns the keys. The model holds in 81,655 states |

Each key in the state names the configured key that it stands in for, so an operator's later change of `warden.toml` wins. Replacing a host by hand still has the first option's weakness, if the warden's state is old at that very moment and no agent with a later one answers.

A new warden does not take the keys from its predecessor's state at the agents. A thief of the old key can write that state, and would name hosts of its own. It takes them from its own machine's disk, or from the operators.

The model found that the key must be taken only while the state is saved. Otherwise a restored warden is told the key by a recycler that is still repeating it, and the first row is back.
It also needs a single recycler: a second one, given the same host, destroys the new machine after a replica has moved in.

## Witnesses
The first model cleared a host once all others had *the latest* record. A warden cannot see that: votes are written hundreds of times a second, and an agent says only whose copy its witness has.
With "any copy" in its place the model still holds, at three and four witnesses, also under the rule that two copies are enough once all have answered. A new host's first copy is a whole one, so it has all that was saved before.

Better is not to destroy a witness at all. The host that goes next is the predecessor's, so a successor's witnesses leave it out. With four replica hosts and one vault host that leaves exactly three.
In the steady state no vote then ever loses a copy. We tried that rule alone on paper, and it failed: after a backlog, as when recycling is first turned on, all hosts are used, each rebuild can leave out only one, and the backlog never shrinks. So both rules are in.

## The program
| Question | Chosen | Instead of |
|---|---|---|
| Who starts it | A separate `keelhold recycle`, with its own key | The warden, whose unit may start nothing and would need the cloud's credentials |
| When a host is cleared | Only when the recycler asks | At its wipe, which would take a host out of use whenever the recycler is down |
| A program that hangs | The host stays cleared for good, and the other three take turns | Taking the host back after a timeout: the program may still destroy it |
| How the machine is set up | A folder that needs only a key | `join --replacement`, which refuses hosts that were added later, needs `--upgrade` on an old cluster, and forgets the owner's `agent.toml` |
| A new host's lists | The present `warden-list` is in that folder. It gets no process while most hosts have later images | Having the warden send both lists. Images come with 188 MB of programs, which the warden does not have |
| Its output | A file in memory | A pipe, which a machine that it leaves running may hold open |

We had planned to give the warden's disks one lifecycle first. It was not needed: recycling only asks whether a host has any disk.

## Containers
A container without a PID namespace would have been simpler, since `status` shows pids and an agent reports its own namespace's. But ending whatever an intruder started is the point, so `status` translates them.
The key is deleted and synced before the rest of a home. Otherwise a power cut could leave an empty host under its old key, which is the first row above again.

## Figures
Four seats, 36 machines in network namespaces on five cores of a busy machine, one compilation, a period of 16 s, 100 requests a second, every answer checked (`tests/cluster/test_fresh_hosts.py -m soak`, one run):

| | Requests | Answered | Longest wait |
|---|---|---|---|
| Beside a seat that lies, until every replica host had been replaced three times | 20,905 | All | 322 ms |
| Through the killing of every process while a host was away, and one more round | 6,844 | All | 5.0 s |

No machine ran two replicas or two doors in the first part. A container was made in 0.2 to 0.3 s, and was in service 0.4 to 0.6 s after it was cleared.

## What we got wrong
- With three door hosts and one door, the door went back and forth between two of them, and the third stayed for ever. A successor now takes the oldest of the fresh hosts.
- `up` first remembered fresh hosts by the recycler's key, which `recover` does not carry over. The recovered cluster silently had none.
- The simulator's check that no destroyed host has any file failed in one seed of 240. A thief of the warden's key had put junk on a host that was already cleared. Our first narrower check, for any lease, failed in 12 of 300: a door that a new warden has killed leaves a lease, and nothing else. It now looks for a process, a replica's leased disk, or one set aside, and 540 seeds pass, with 11,108 hosts replaced.
