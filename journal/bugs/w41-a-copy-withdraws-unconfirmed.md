# W41: A copy of a directory proposes a withdrawal that no warden confirms

**How it showed.** In a full copy of a stopped cluster's directory, `admin withdraw` proposed that copy's images as the present ones. In an old copy those are images that an upgrade has replaced.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** The directory that `up` runs from needs no warden's word, since its store is the hosts' own. It was known by its `supervisor.lock`, which a copy has too.

**Fix.** The supervisor writes its directory's path into that file, and only that directory is exempt.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** A directory that was moved must be started once before it can withdraw a list of images.
