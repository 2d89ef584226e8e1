# Signing all that matters, and seeing all that is signed

Topic: Operators

The first state of a cluster is a function of its genesis file, and the first replica on each disk checks that. The words that operators read are made
by code that stops compiling when a signed struct gains a field. A test changes every byte of every kind of motion, and demands other words or a refusal.

**The problem.** The guide said that whoever runs `deploy` need not be trusted. A review put `history = '10MB'` in the plan, and got moved balances, valid receipts
and a clean audit under a founding motion that mentioned none of it. It also set a recovered ledger's time to 2100, and the gap between handovers to 959 s.
Neither changed anything in the words but the cluster's id. Reading for more of the kind, we found:

- the salt, the peers' and vaults' addresses, the segment size, the checkpoint intervals and a recovery's origin were not shown either;
- an everyday motion carries a whole genesis file, of which only the id was shown;
- `warden.toml`, which the deployer writes, names the agents that get leases. Only a line in the guide asked anybody to check it;
- a `schedule_origin` in the future put off every turn until then;
- a recovery could change the opening balances, from which every later audit and recovery replays.

## The first state
The options were weighed on paper.

| Option | Why not |
|---|---|
| Refuse `history` in `deploy` | A deployer can write the disks without our tool |
| A digest of the first state in the genesis file | The deployer chooses it, and a signer cannot check it. With history, it also means executing everything twice |
| Each replica derives the first state, and compares | Chosen. A recovery does use a digest, because there each signer can work it out with `--examine` |

Checking only the checkpoint of height 0 was the first idea, and is useless: a planted checkpoint of height 9, or a planted block in the log, goes round it. So the rule is
about the disk. One on which no lease was ever granted may hold the first state and nothing else. 
A second review broke that check twice. It ran just after the first lease, so one early crash got the disk resumed unchecked: with the peers' port held for a moment
in each seat, a gateway read a planted balance of 777,777,777. And it looked only at logs and checkpoints, so a planted `dropped-below-*` file made replicas drop
segments that no vault held.

| Option | Why not |
|---|---|
| Check again until the warden has heard from the replica | A replica may vote before that, and its votes would then pass for planted |
| A note on the disk that it was checked | It must be unforgeable, and losing it would condemn a good disk |
| Check before asking for a lease, at every start on a disk that never had one | Chosen. A leased disk is a checked disk, and a failed check need change no file |

The check now names the two files that may be there, and a failed read fails it.

The same review pointed `genesis` in each `agent.toml` at a file with the true wardens and the deployer's own operators. All four seats leased a program that the
true operators had never seen. A warden now shows its cluster's id to each agent. Listing the deployer's files one by one, and asking what each field can do, is what found this.

For a trial, a replica checks the number of invented entries, the money and the keys, but not each balance: at 180 GB it would have to execute over two billion
transfers before its first vote. `audit` reads them all anyway, so it invents them again and compares.

## The words
| Option | Why not |
|---|---|
| Print every field by reflection | It cannot forget one, but `min_handover_gap: 959000000` is a dump that nobody reads |
| Sentences, and care | That is what had failed |
| Sentences from structured bindings, and a test over every byte | Chosen |

The binding catches a new field at compile time, and the test catches one that is bound but not printed, printed only sometimes, or rounded. The old words had two of the
last kinds: the trusted seat was named only if some entries were unproved, and a lease's length lost its microseconds. The test draws its motions from the types, so a new kind of order is in it at once.

Printing the genesis file under every funding would teach operators to skip the text. So it is left out exactly when `--dir` has shown it to be their own.
A list of images was an exception for a time. Hosts started on any list, so a deployer could number the first one 2, and have it signed with the genesis file unseen.

## A first start that never happened
A warden took a file named `key` as proof that it had run before. A deployer who ships `key` as a link to `key.new`, and a `state`, skipped the check of the hosts' keys.
Refusing symbolic links would miss hard ones, so we had the first start leave a signature, which no deployer can make.
Both of these patches are gone, since the deployer [no longer writes a machine's files](joining.md).
