# G1018: A list of images that comes without its programs stops the cluster

**How it showed.** For a rolling upgrade, `images` was copied to every host under umask 077. The agents could read the list, but not the new programs. They took it up with no alarm, and every seat stopped when its lease ended.

**Found by** a model testing the operator's tools, on a real deployment.

**Cause.** An agent checked a list's signatures and diversity, and first read a program when it had to start it.

**Fix.** An agent takes up a list only once it has read the programs and allocators that its seat and role need. Until then the last list stays in force, and `images_ignored` is raised. A withdrawal takes effect at once, as before.

**Cost.** An agent reads and hashes those files once for each list.

**Test.** `ImagesTest.AHostKeepsItsListUntilItCanReadTheNextOnesPrograms`.
