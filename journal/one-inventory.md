# One inventory and one changeover for `recover` and `upgrade`

Topic: Operators

## The problem
Both commands must find every disk of a machine, refuse mounts and links, and swap directories under a kill. Each had its own code: two structs called `Home`, two functions `homes_in`, two walks that follow no link,
two checks for a volume that is away, and two ways to set files aside. So the same mistake was found and fixed twice, in W640 and W607, and again in W643 and W702. A planned founding would have been the third copy.

## What they now share
| Part | Was |
|---|---|
| `Inventory` lists every home, `disks`, `witness` and store, with its owner and its state: present, absent, empty or broken. Taking it cannot fail, so each command decides which flaws stop it | Five listings, each of which failed at its first flaw |
| `Changeover` has three stages, read from the disk: untouched, gathering, set aside | `upgrade` gathered into a `.partial` folder and renamed that. `recover` moved straight into `lost-*`, and took the genesis file there for the sign that it was done |
| `plain_folders_under` | Two walks, with different limits |

Putting the copies side by side showed three checks that only one command had. `recover` did not refuse an empty `witness`, whose volume the next boot would mount over the new founding copy.
`upgrade` did not refuse a link in place of a warden's state, nor a folder that it may not move.

## Options
| Option | Outcome |
|---|---|
| `recover`'s way of setting aside, for both | Lost. A home has no file that is always there and could go last, and `upgrade --undo` needs the stages to run backwards |
| **`upgrade`'s way, for both** | A recovery that 0.3.2 left half done is taken over by one rename |
| One rule for whose a host is | Lost. `upgrade` believes the configuration, since it converts this machine's own homes. `recover` believes only a name that the configuration does not contradict, since a seat's disk must not pass for another's. The inventory has both |
| One walk for all | Lost. The walk for what is read must follow no link, and the walk for what must not be missed must follow all. Their difference is the check |
| One search for the last block, as a template over the format | Not built: see below |

## Why the two searches stay
`format1/ending.cpp` and `disaster/trail.cpp` look alike, but they share only about 40 lines of 850: the choice among locks, and the counting of a claim's seats. Every type differs, down to what a vote signs.
The rules differ too. One trusts nobody and fails in any doubt. The other has a trusted seat, accepted locks and left-out blocks, and now follows thresholds with spare seats, which formats 1 and 2 never had.
A shared template would let a change to today's rules change where an old cluster is found to have ended, and operators sign that finding. So the frozen copy stays frozen.

## What it cost
We estimated that this would delete 900 lines, half of them the search. The code has about as many lines as before. The checks themselves were most of the length, and each has a bug behind it.
