# W2106: A proxy's page leaves a hole in the day's checkpoint

**How it showed.** A proxy answered one PUT of a piece with 200 and a page of its own. The piece was never sent again, `has_checkpoint` was true, and `store verify` failed.

**Found by** a model testing the stores.

**Cause.** Any 200 counted as stored. Segments are read back before they are claimed, and pieces were not.

**Fix.** The checker reads the manifest and each piece back before it takes the next, and sends one that is not there twice more. So the last piece, which marks a checkpoint as finished, follows only pieces that were read.
Demanding a version id of each PUT would not cover a HEAD that is answered in the same way.

**Cost.** A listing and two reads for each piece of 512 KiB, beside the two requests that write it. A distant bucket takes a large checkpoint more slowly. That was not measured.

**Test.** `StoredCheckpoints.AWriteThatWasOnlyAcknowledgedIsSentAgain`.
