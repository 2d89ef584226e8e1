# G686: Replacing witnesses' dead hosts does not end the stall

**How it showed.** Two spare hosts died in each of two seats, and were replaced by the guide. Nothing was answered afterwards, with every machine up and every replica's disk intact. On the smallest plan it stayed so for good.

**Found by** two models, testing the core and a real deployment.

**Cause.** There were two.
1. A replica learned its witnesses' keys once, in its grant, and refused the new ones.
2. On the smallest plan a replica has three witnesses. When its lease ended, the next process found one copy. It needs two, since the newest votes may have been only at the dead hosts and on a disk that may be old.

**Fix.**
1. A replica reports its contacts, and the warden sends others if they differ from its configuration. The agent opens the network guard to them.
2. A running replica knows all its votes, and replacing a host takes longer than a lease. So one that has fewer than two witnesses as its lease ends declares its copy *final*: it writes it, counts nothing more as witnessed, and reports its digest.
   The agent tells the next process in that bay, and no later one. For that process the one copy is enough, however old its disk is. `spec/witnesses.pml` with `FINAL_COPY` holds, and fails without any of those three conditions.
   [G711](g711-a-final-copy-is-lost-without-a-crash.md) has since replaced the digest by an outline.

**Rejected.**
- Restarting the replica to give it the keys. On the smallest plan that turns the first cause into the second.
- Letting any one copy do once all have answered. Two old disks then lose a confirmed transfer: `BREAK_only_the_final_copy`.
- A note in the log that the process ended cleanly. An old disk has one too.
- A promise, kept at the last witness, that no vote will leave without it. A later process that cannot reach that witness does not know of the promise.

**If such a replica is killed,** or loses power, nothing in its seat shows that its disk is true. Up to f such seats are rebuilt unaided. With more, the only way out used to be `keelhold recover`, which gives every gateway a new genesis file.
No rule inside the seat can end that stall: `OneCopyThatIsNotFinalResumesNobodyAndTheAlarmNamesTheWayOut` is a run that looks the same, and would lose a transfer. Asking the other seats could, but only across a change of view, since a commit in flight can complete after their answers.
So the alarm now names `keelhold confirm-disks`, the operators' word that the disk was not set back, and keeps `recover` for a disk that may have been.
The word goes only to a process that is waiting for it, by its key, and is not stored, since a snapshot would replay it. It is refused if the last witness's copy rests on a later block than the disk has. That witness is at most 100 ms behind while it runs, so most false words are caught.
One that is not caught can lose a transfer: `BREAK_limit_of_a_true_word`.

**Cost.** A replica with fewer than two witnesses gives up the last 2 s of its lease. There are two new messages to a process, and its report is about 250 bytes longer. Nothing stored changes.

**Tests.** The first five of `WitnessHosts.*`, `ReplicasWitnesses.*Final*`, `Agents.TellOnlyTheVeryNextProcessOfAFinalCopy`, and `test_replacing_dead_witnesses_hosts_in_two_seats_ends_the_stall`. The simulator's faults replace witnesses too.
Mutants `witness-contacts-not-sent` and `witness-final-copy-*`.
The word has `WitnessHosts.TheNamedStep*`, `ConfirmedDisksKeepATransferThatNoWitnessHas`, `*Word*` and the mutants `witness-word-*`. `test_too_few_copies.py` takes both of the alarm's steps on real processes.
