# W2306: Choosing again after `--accept-lost-history` founds a cluster without its history

**How it showed.** A cluster with one lost segment was recovered in place. The operators then chose other flags, from `D/lost-ID`, as the guide says. The new cluster had only the 22 of 46 segments that replicas still held, and the report said Complete.

**Found by** a model testing the operators' tools.

**Cause.** The first run leaves kept stores in D. The second found none in `lost-ID`, and the flag accepted any number of missing segments without a word.

**Fix.** `recover` refuses a `lost-ID` whose stores were left behind, and says where to move them. The findings and the founding list every hole.

**Cost.** One more step in that case. The flag still names no segments, so a store that is left out by mistake elsewhere shows only as a hole in the findings.

**Test.** `test_a_second_choice_of_flags_keeps_the_history_that_the_first_kept`.
