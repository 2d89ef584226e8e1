# W683: A witness takes a rotten last record for a torn write

**How it showed.** One flipped bit in a witness's last record made it show the copy before that record as whole. With an old replica's disk, and the record's other witness down, the replica would resume without a vote that it had sent.

**Found by** a model reviewing the design, by reading. A unit test then showed it. It was not run on real processes.

**Cause.** Damage was known only by a later record behind the bad one.

**Fix.** Each record is written with a parity page behind it, in the same write. The reader repairs any one bad page from it, and the page's own checksum proves the repair. The next record overwrites the parity, so files do not grow, and files without one read as before.

**Rejected.**
- Counting every bad tail as damage. An ordinary power cut tears both preferred witnesses' writes, and the replica could then not resume.
- A mark after the sync, as the log has. It needs a second sync, or is lost in the very power cut after which the copy is read.

**Cost.** A write has 4 KiB more, and there is still one sync. Damage to two pages of the last write still looks like a torn write, as the threat model says.

**Tests.** `CopiesOnDisk.ARottenPageOfTheLastRecord*` and `TheParityOfOneRecordRepairsNoOther`. Mutants `witness-rot-taken-for-torn` and `witness-parity-repairs-any-record`.
