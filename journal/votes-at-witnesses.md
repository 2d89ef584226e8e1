# Votes wait for two witnesses, and the marks are gone
Topic: Ordering

## The problem
[W94](bugs/w94-a-silent-agent-hides-votes.md) lost a confirmed transfer on real processes, let its money be spent again, and passed the audit. Two replicas' disks came back old while their agents had been paused.
The defence of the time was a *mark*: a count of a disk's synced records, which went through the agent to the warden about once a second. A disk behind its mark was unfit.
Marks had needed a rule for each way in which they could themselves be old or lost, and [W110](bugs/w110-a-late-mark-stops-nothing.md) was one more hole.

No rule of that kind can be whole. If nothing has left the replicas' disks when a transfer is confirmed, then two old disks leave the same bytes as a run in which the transfer was never made and one seat died. That cluster must serve.
So a vote has to wait for another machine's sync. The question was what that machine gets.

## The options
The rows with a model are in `spec/rollback.pml` and `spec/witnesses.pml`, and `spec/check` shows each failure.

| Option | What became of it |
|---|---|
| Marks in the background, as before | Two old disks lose a transfer, and so do one old disk and one hostile seat |
| Wait for a mark, sent after the local sync | Safe. But two syncs come in a row, and more than f old disks stop the cluster for good, since a count cannot give a vote back. From timed syncs, it adds 0.6 to 2.1 ms to the median and 0.7 to 2.4 to p99 |
| Send the mark beside the local sync | After a power cut, whole disks are behind their marks, and are unfit |
| Stop voting when the marks lag | A lag of one record loses a transfer |
| Gateways carry their newest header | It helps only while that gateway is up (argued) |
| No other machine: after a restart a view change needs every seat | A power cut and one dead seat stop the cluster. Even all four seats lose a transfer, with two old disks and a hostile seat |
| Only attestations wait | f+1 attestations cover one honest lock, and a view change can miss it |
| View changes do not wait; prepares do not wait | The first loses a transfer. The second lets two blocks be locked in one view, and a new view with both is refused |
| Witnesses answer from memory, as in ROTE | A power cut takes their copies too |
| **The other machine gets the record itself, while the local sync runs** | Chosen. Both syncs overlap, and an old disk is mended and not condemned. From the same timed syncs it adds 0.3, 0.3 and 1.2 ms to the median in three runs, and 0.2 to 0.5 to p99 |

Within that design, each of these forgets a vote in the model: writing to one witness, reading one fewer, counting a witness that has no copy, taking the longest copy, writing before reading, not writing back,
keeping an old connection, and taking a delta without its base. Two more stop the cluster. A copy that names the last *executed* block makes all replicas wait, after a power cut, for a state that no disk has.
Insisting on three copies of four stops it if two witnesses were never reached, which a prototype's random seeds found and the model had not.

## Whole copies or deltas
The prototype sent the whole copy to all four witnesses: 7 KB at four seats and 11 KB at seven. By count, a block at seven seats then takes about 50 syncs, against 22 without witnesses. Deltas to two preferred witnesses make that about 36.
The price is that the newest votes usually have two copies and not four. In the simulator, with round trips of 0.1 to 0.3 ms and an idle cluster, the prototype raised the median from 1.86 to 1.99 ms, and p99 from 2.36 to 2.79.
Stand-ins on real processes, on one shared disk, added 1 to 1.5 ms to the median, and 6 ms to p99 at seven seats. None of these figures is of the code that was built.

The preference changes only when a hedge has fired. Giving it to whichever two answer first would be simpler, but ten refreshes a second would then move it to vault hosts by chance, whose disks have long busy spells. That was argued, and not measured.

## What it costs
Commit 7f5a5401, which has only this change, against its parent 5714ed9d. They ran in turn, three times each, on an otherwise idle machine with 32 cores (AMD EPYC). All processes share its cores and its one disk, and no network lies between them.

    bench/trial.py --replicas N --rate 30000 --seconds 40 --rebuild-period 40s --check

Each cell has the median of the three runs, and the worst in brackets. Every run answered all 1,200,000 requests, and passed the audit and the checker.

| | 4 seats, before | With witnesses | 7 seats, before | With witnesses |
|---|---|---|---|---|
| p50, ms | 9.9 (10.5) | 11.0 (11.0) | 18.9 (20.0) | 20.7 (21.0) |
| p99, ms | 16.9 (20.0) | 19.7 (20.2) | 38.4 (39.9) | 42.0 (53.2) |
| Longest wait, ms | 46 (57) | 48 (51) | 81 (108) | 104 (168) |
| Cores of replicas | 6.3 (6.3) | 6.2 (6.2) | 9.1 (9.3) | 9.0 (9.1) |
| Cores of doors, witnesses and the rest, without the load generator | 5.1 (5.2) | 5.8 (5.8) | 6.3 (6.6) | 7.0 (7.1) |

So the median rises by 1.2 ms at four seats and 1.8 at seven, and the witnesses take about 0.7 cores. p99 rises by about 3 ms, but the runs' ranges overlap, so three runs do not settle that.
The cause of the worst run at seven seats was not looked for. Separate machines were not measured.

## What building it changed
- **A copy that comes late is joined too.** The design read its witnesses once. That leaves W110 open: three old witnesses answer, the replica votes, and the fourth comes with the truth. Calling the replica unfit then would be wrong,
  because after any power cut a late witness may hold a record that reached nobody else. Halting would lose the news, since the next process may again read the other three first. So the replica stops voting, joins, writes back and goes on.
- **The first key had only been argued, and its model found a gap.** A seat's first incarnation has no handover to name a key, so a second first start would forget its votes. It now reads its witnesses even then.
  The model also refutes the rule that the key replaces, by which a new disk was unfit if it found itself seated while catching up: its peers may all be behind.
- **The list of witnesses holds hosts' numbers, not addresses or keys.** Operators may change both while an incarnation lives. For the same reason a witness finds a copy by its voter first, and by its bay only then.
- **A witness keeps the lease with the copy.** The marks were signed by the warden, and an unsigned report of incarnations would have let one agent push the warden's count into another term.
- **Every page of a witness's file has a header.** Frames with a header in front were the first idea. But files are used again by later incarnations, and a hostile replica could have left something that looks like a later frame inside its own copy.
  A salt would have done, at the price of losing the whole file with its first sector.
- **The witness listens on the port before its agent's.** The genesis and old foundings cannot name a port, and the ports after an agent's depend on the number of bays. A setting overrides it.
- **The witness is a process of its own,** so that a paused agent delays no vote. It gives up starting programs and loading code, but is not sandboxed: it reads no piece, and parses less of a replica's output than the agent does. A key of its own would gain nothing while it can read the agent's.
- **An agent first started its witness as `/proc/self/exe`.** In the agent's unit tests that is the test program, which then ran itself. The caller now names the program.

## What was deleted
The marks, with doubting, regaining and giving up, in the warden, the agents and the log. Also the question by which a resumed replica asked 2f peers for its own newest vote, two models, and 38 mutants.

## What is left
A seat used to resume with two of five hosts dead, and now with one of its four witnesses. One of some 800 random seeds met that: two witnesses' hosts were lost for good, another seat was faulty, and the power failed.
A warden could rebuild as soon as two are out of reach, which would shrink the exposure from a period to seconds. It does not, since a firewall that hides two witnesses would then keep it rebuilding.

A replica that is old waits for the block that its copy names. If only its true disk had executed that block, and one more seat is down, the cluster waits for one of them, although the batches may exist.
Within one epoch that wait does not seem to be needed for safety. Nobody has modelled dropping it.

A lost log still makes a replica unfit, though the model lets it take its votes back like an old one. It would first need its first key and its list from somewhere else.
