# Files from another release

Topic: Processes

**The problem.** The codec has no version, and refuses a byte too many or too few. With one more byte and a good checksum in each replica's `lease` file, every replica renamed its log and
checkpoints to `rejected-*`, and the cluster never served again. An agent wrote an empty record over a `warden-record` that it could not decode, and so forgot what shows a warden that its state is old.
Seven loaders of small files reacted to bad contents in five ways. So starting the wrong release once, in either direction, could destroy a cluster.

**The rule.** No disk fault leaves a good SHA-256 over other contents. So what matches its checksum and does not decode was written by another release, or by an intruder. The program stops and says so.

| Option | Verdict |
|---|---|
| A version number in each file | It would name the direction. But the files of 0.1.0 have none, so the rule above is needed anyway, and somebody must remember to raise it |
| A fourth outcome that every caller must handle | A caller that forgets it takes the file for damaged, which is the fault that we had |
| **A kind of "unreadable"** | Chosen. Callers already neither delete nor overwrite what they cannot read. Only the two that carry on past an unreadable file, the log's reader and the checkpoints', had to learn to stop |

`load_record<T>()` returns a missing or damaged file as a value, and an unreadable or foreign one as an error, so a plain `KEELHOLD_TRY` does the safe thing.

**An intruder gains nothing.** It can leave such a file, and the next process on that disk stops. To the warden that is a crash: it rebuilds the seat, and wipes the disk under the usual conditions.
If every seat has such files, no handover commits, so nothing is wiped. Both cases are in `OtherReleases.*`.

**Limits.** A change that keeps a file's length and ranges, and alters its meaning, still decodes: a new format must not do that. A checkpoint whose pages match their hashes and do not make a
sound state counts as another release's too. Before it stops, a program may remove unfinished `.partial` files, which no release reads, or write again a small file of its own release that was missing or half damaged.
