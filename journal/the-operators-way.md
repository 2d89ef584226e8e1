# Keeping a thief out of the operators' way

Topic: Operators

An agent follows a new warden or a new list of images first, and records it afterwards. Proofs of double voting are ranked by whether the accused can still vote, and no longer by its incarnation alone.
Every key that may send an unsigned read has a quota at each door.

## A full disk
A replica that was broken into filled its host's disk. The agent could not save the new warden's list, halted, restarted, and obeyed the thief again: 204 halts in 25 s on four hosts.
With the fix all four follow the new warden at once. A list of images had the same fault.

| Option | Why not |
|---|---|
| Obey in memory only | The next restart brings the thief back |
| Obey nobody while the disk is full | Only a warden's order wipes the disk, so it would stay full |
| Delete a reserve file when a save fails | A hostile replica races for the space |
| Write over a file that was made before anything ran | Chosen, together with obeying in memory if even that fails |

The list of images needs no reserved space, since the store still holds the newer list after a restart.

## A proof that hides the others
Everybody kept one proof for each seat, against its highest incarnation. A hostile warden signed one against incarnation 999,999,999 under a lease of 1970. That displaced every real proof, and was too old to page anybody.

| Option | Why not |
|---|---|
| Keep every proof | The warden can make any number |
| Rank by the lease's end | An honest warden's later lease can end sooner, as after the period is shortened, and its proof would be ignored |
| Live leases first, by incarnation; the others by their end | Chosen. To displace a proof now takes one whose lease is live or ends later, and that pages too |

A hostile warden can still make a page name the wrong incarnation of its own seat. `status` also took the highest epoch and journal size that any warden claimed. It now leaves out the f highest, as the console did.

## The clerk's key
Its unsigned reads were under no quota, and neither were an operator's or a warden's. Treating them as one more institution would allow thousands a second, and let the clerk's thief use up a warden's share.
So each key has its own 50 a second. A warden sends at most 8.

## Room in a checkpoint
A checkpoint had room for 8 GiB, or 430 million accounts, and the ledger admits a billion. It now has room for 32 GiB, and a test relates the two limits. No ledger of that size has been run.
