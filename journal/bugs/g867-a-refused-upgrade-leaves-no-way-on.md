# G867: A refused upgrade leaves no way on

**How it showed.** The old release had served once more after the disks were copied. Four wardens applied the motion, and then a replica's host rightly refused it. The guide said to run the old release and start again. But that could not start on the wardens, and they refused any other motion.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** Each machine checks and converts in one step, and only some can tell that a motion is stale. Nothing led back from a conversion, although all the old files were kept.

**Fix.** `upgrade --undo` puts them back. It goes through the conversion's own states backwards, so after a kill either command can follow.
A conversion notes the digest of all that it wrote in a home. If that has changed, this release may have voted there, and `--undo` refuses.

**Rejected.** A dry run on every machine first: nothing makes operators do it, and a machine that is down may be the one that knows. Letting a converted machine take another motion: a true one may need the old release to run first.

**Cost.** A conversion reads its new disk once more. What it has added to a store stays there. The stale motion stays signed, so it must be deleted.

**Tests.** `test_upgrade_is_undone.py`.
