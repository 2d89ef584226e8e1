# The deployer hands over input, never state

Topic: Operators

Whoever runs `deploy` no longer writes any file that a warden, an agent or a replica starts from. It hands over the signed founding motion, which now holds the whole plan, and files
that the motion names by digest. Each machine's owner runs `keelhold join`, which checks those and writes the rest.

## The problem
The guide said "copy D over the keys on each machine", and also that the deployer need not be trusted. Reviews then found one file after another: a planted checkpoint, a planted
marker, a host's key in `warden.toml`, another genesis file in `agent.toml`, a `key` that was a link to `key.new`, a first list of images numbered 2. [Each got a patch](signed-unseen.md). More were waiting:

| Suspected | Found, by reading the code |
|---|---|
| A bay can be a link to storage that does not survive a power cut | Real. Nothing looked at what `disks/0` was, and with such links in every seat a power cut loses saved transfers |
| `admin withdraw` cannot withdraw a founding whose list is not numbered 1 | Real. It took the motion for an ordinary list, and answered that there was none to go back to |
| The second copy in `first-start` is never repaired | Real. Two flipped bits, however far apart in time, would have cost the warden |

Listing the files again gave three more. `allow_no_sandbox` was signed by nobody. A replacement warden took its `warden.toml` unchecked. Recovered segments went into the vaults unchecked, so a
deployer could have given every seat the same junk.

We had drawn the line in the wrong place. To copy a stranger's tree over a directory is to give the stranger that directory, and no program can check its way out of that.

## Options
These were weighed on paper.

| Option | Why not |
|---|---|
| Go on patching: refuse links, sign each file | It cannot end. A link can be in any component of a path, and each new file is a new hole |
| Sign a manifest of the deployer's tree | Operators cannot read a manifest, and the copying has done its harm before anything checks it |
| Put every setting in the genesis file, and check the configuration against it at each start | Owners could no longer move a warden or add a host, and gateways would parse settings that mean nothing to them. It does nothing about links or state |
| Trust the deployer | One person would then hold all seats |
| The machine derives its files from what was signed | Chosen |

The motion carries the plan as text, so a setting that is added to the plan is signed and shown with no further work. TOML can mislead a reader with comments and escapes, so `join` accepts only the
exact text that `deploy` would write. A founding is now a kind of motion with a signature of its own. A list of images founds nothing, whatever its number, so `withdraw` cannot mistake one for the other.

`join` needs the cluster's id from the operators. Without it, a deployer could hand over a founding with the true machines' keys, signed by operators of its own.

At first that id covered the genesis file alone. A deployer whose founding had been signed and then withdrawn, say for its images, could offer a sound one with the same genesis file, and hand the machines
the first under the id that the operators gave out. So the genesis file's salt is now the digest of the plan, the console's key and the first images, and no command reads a founding with any other. It needs no random
part, since the plan says when it was made.

It refuses a directory that holds anything but keys, also one that has already joined. To answer "already done" would bless a tree that somebody had copied there.

## What went, and what stayed
The `first-start` signature, the first start's check of the hosts' keys, and the printing of the genesis file under every list of images are deleted. The replica's check of an unused disk stays, since old
disks need it too. So does the agent's check of its warden's cluster id, which catches a host that joined the wrong cluster.

The test changes each file of the handout in turn, and demands a refusal or a machine that is the same byte for byte. It lists the directory, so a new file is covered at once.
