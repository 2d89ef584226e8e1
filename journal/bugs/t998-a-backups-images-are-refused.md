# T998: The images of a backup are refused

**How it showed.** The guide says to back up `images/`. `recover --into --images` refused that folder, saying that two digests "do not have the same programs".

**Found by** a model testing the operator's pages.

**Cause.** `--images` knew only the build's layout, with a folder for each compilation. A cluster files its programs by digest.

**Fix.** Every command's `--images` takes a cluster's `images/` too, and uses the programs of its list. Each is checked against its digest, and as any other image is. The old signatures are not, since the new list is signed anew.

**Test.** `test_a_clusters_images_can_found_another`.

**Cost.** None.
