# Recovering from damaged logs

Topic: Operators

`recover` takes from a damaged log all that proves itself, and records every flaw in the new genesis file, which the operators sign. Only intact logs count towards "every saved
transfer is here". It stops, until told otherwise, where damage may hide a saved transfer.

**The problem.** Three seats saved a transfer of 900. Two were lost, and one bit flipped in an earlier frame of the third's log. `recover` stopped reading at that frame, ignored the
result that said so, counted the seat as a survivor, and promised that nothing was missing.

| Option | Why not |
|---|---|
| Refuse any damaged log | The damaged log may be the last copy |
| Use the replica's reader, and report its result | It gives up on a bad frame, which is right for a replica. But a file's first frame holds every vote that is carried over |
| A scanner that also looks inside bad frames | Chosen |

Batches and locks are checked by hashes and signatures, so their frame's checksum adds nothing. "I executed this block" is only the seat's word, and is taken from good frames alone. A test
flips a bit in every seventh byte before the transfer, and finds the damage reported and the transfer paid once each time.

**Other silent losses,** found by asking what else lets a log count although it lacks votes: a file that cannot be opened; a replica that had found its own log damaged and begun a new one; a
successor's or predecessor's disk standing in for the seated one; a log that begins after a gap; a locked block whose batches are gone; and a trusted seat overruling a vault that was ahead.

**A forged lock.** A block was followed if one survivor held a lock with 2f+1 genuine signatures, under leases that may have ended. An attacker that moves collects those keys, so one
hostile disk could mint money, even when the operators trusted another seat. Demanding live leases would refuse every recovery that begins 20 minutes late, and demanding f+1 holders would lose blocks
that a single survivor had locked. So a lone lock is followed only if nobody contradicts it and all its requests are signed. Otherwise the operators choose. That can also
happen with honest survivors, if the cluster was lost in the middle of a view change.

That rule first had two holes. A forged lock whose batches nobody had ended the trail before rivals were considered. And f+1 holders overruled every rival, although one
holder could be a liar and the other an honest seat with a lock from before the rival was decided. Both times a saved 900 gave way to another payment under the same id, and
nobody was asked. Now rivals are considered first, and only locks that are no older than a rival count against it.

**Where `recover` goes beyond the blocks,** it had stated the rules a third time, and differently. A review reproduced four faults there.

| What it did | Now |
|---|---|
| It took a trusted seat's segment, for which no log had a root, as it lay. One flipped bit made a transfer of 1 into one of 257, and broke no rule | Without a root, every entry must have its checksum |
| It executed a waiting `set-time` order at the last entry's time, which can be before the order's floor. Every later `audit` failed at that entry | It asks the ledger for the order's time, as a replica does |
| It dated waiting requests like the last entry, which could be in a day that `audit` had since called closed | They get the last block's time |
| It checked sessions before it executed waiting admissions, and so paid what was signed before a revocation | It checks afterwards, and an admission ends the sessions that the survivors' state knows |

**An old disk spoke for its seat.** `recover` takes every disk under a seat's directories. A disk that the attacker once held, and that outlived its wipe, made f+1 with the seat that it holds
now. With all four seats' logs intact, a funding of 1,000,000 that nobody had signed came out as proved, through a forged checkpoint or a forged block. The incarnation in a log is no help, since
the attacker writes it. Comparing each seat's journal with the result would miss a block that is added at the end. The lease on the disk is signed by the warden, so that now names the author, whose word ends
at its handover. The false claims then show as a dispute, and trusting any honest seat settles it, even the one that the old disk belongs to.
