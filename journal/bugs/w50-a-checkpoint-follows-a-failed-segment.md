# W50: A checkpoint can follow a segment that was not written

**How it showed.** In reading only. If the write of a sealed segment failed, a checkpoint of one piece that was queued behind it could still be published before the replica halted. The replica would then start from a checkpoint
beyond a segment that it lacks. That loses history only if it happens at every replica at once, as it could on one machine whose disk fills. It was not played on real processes.

**Found by** a tester of the core, by reading the code.

**Cause.** The simulator starts a bulk write only after the last one's result has reached the logic. The real loop started it as soon as the last had ended.

**Fix.** The real loop now does as the simulator does.

**Tests.** `LogicLoops.ABulkWriteBeginsOnlyOnceTheLastHasBeenReported`.

**Cost.** A turn of the logic's loop between two queued bulk writes. It was not measured.
