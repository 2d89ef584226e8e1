# W601: A cluster of 2f7ca2cf could not be upgraded

**How it showed.** `upgrade` read only format 1, so [the next release](w600-two-layouts-were-both-called-format-2.md) would have stranded every cluster that 2f7ca2cf had founded, upgraded or recovered.

**Found by** a model reviewing the design of 2f7ca2cf, by reading.

**Cause.** Nothing read that release's log, checkpoint, warden's state or witnesses' copies. And `upgraded`, `upgrade.motion` and `before-upgrade/` each meant "this upgrade has got so far", whichever upgrade had written them.

**Fix.** The two old formats share their ledger and their ordering, so the frozen reader takes the format as a parameter, and there is one search for the ending and one conversion.
- **Witnesses take the marks' place.** A copy's locks join its seat's, so a block that all disks lack the lock of is still executed. They never count towards the f+1 that prove a block, since an intruder can plant a folder of copies on its disk.
  A copy that knows of a block beyond the ending stops the upgrade, even if it is one seat's. Each machine holds its own witness against the motion.
- **A torn log is intact** if all but one of its witnesses are read, since two had each vote. Format 1 has to run the old release again after such a power cut.
- **Stores stay where they are.** A checkpoint of format 2 has only the top of the journal's tree, so the office walks down the stores' pages to each segment's root. From there both formats take one path: every segment is read, and the seat's store gains what it lacks.
- **Two upgrades share no trace.** A mark counts only if it holds this motion's digest. The applied motion is `upgrade-to-3.motion`, and format 2's files go to `before-upgrade/format-2/`.
  A directory's format comes from its founding motion and any earlier upgrade's, since a configuration tool may write a line `format` too early. The fence names format 0, so 2f7ca2cf's `upgrade` does not take it for its own.

**Rejected.**
- *A second frozen copy:* about 2,000 lines, to differ in a few fields.
- *Refusing whenever a witness is ahead of its disk.* A replica writes to both at once, so a plain kill under load leaves that.
- *A format in the signed terms.* It takes a new kind of motion. The terms already name the new checkpoint by its bytes, so `upgrade` and `join` now both open that.
- *Leaving the stores unread.* It is faster, but an empty mount point would then have received the only copies of what replicas held.

**What went wrong.** The first replay forgot to keep a handover's first key, and so called the log of each lately rebuilt seat missing. The fixtures showed it at once.

**Tests.** `test_every_fixture_upgrades[2-*]`, `test_upgrade_from_format_2.py`, and the cases `2-*` of `test_upgrade_is_killed.py`.
Mutants `upgrade-ignores-witnessed-locks`, `upgrade-outvotes-a-witness`, `upgrade-torn-log-needs-no-witness` and `upgrade-applies-over-a-witnessed-lock`.

**Cost.** The stop grows with the history: the office reads all of it, and so needs a store, and each seat's vault host reads its own three times. That was not measured on a large store.
A cluster that has lost a segment in every seat and every backup cannot be upgraded.
