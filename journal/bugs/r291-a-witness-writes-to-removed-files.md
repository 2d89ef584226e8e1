# R291: A witness writes to files that have been removed

**How it showed.** A thief with a warden's key removed the files of that seat's running witnesses. The warden was replaced, and the seat was rebuilt five times. After a power cut its replica never voted again, and with another seat faulty the cluster stopped.

**Found by** the simulator, at seed 501 of a build that was being changed. The seed passed on the next build, so the cause was read from its log and then shown by a unit test.

**Cause.** A witness opened each bay's two files once. It went on writing and syncing them without names, for every later replica of that bay, and said that the votes were stored.

**Fix.** It opens both by name for each whole copy, and makes them again if one is gone. Every connection begins with a whole, and so does every 28th write.

**Tests.** `OneWitness.MakesItsFilesAgainIfTheyAreRemovedWhileItRuns`. Mutant `witness-writes-to-removed-files`.

**Cost.** Two opens for 28 writes. Until the next whole, that witness has lost its copy, as if its disk had been wiped.
