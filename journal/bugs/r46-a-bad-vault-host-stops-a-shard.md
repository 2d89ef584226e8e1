# R46: A vault host that answers, and can run nothing, stops a shard's rebuilds

**How it showed.** The disk of one of a seat's two vault hosts was full. Each new copy was begun there, crashed, and was wiped, and the copy on the sound host was never rebuilt. No attacker is needed.
A disk that had become read-only did the same. With two bad hosts of three, the two failing copies were not even wiped, unless 2f+1 other seats vouched for the shard.

**Found by** a review of the code. The full disk was then reproduced on real processes.

**Cause.** A shard was rebuilt beside its old copy only if all other hosts were silent, cut off or without approved images. And a failing copy was judged against the one before it, even if that was failing too.

**Fix.** A host is avoided for a slack after a failing copy was given up there, and while a wipe fails there. The seat's last other host may then take two copies, [if they fit](r61-a-second-copy-fills-the-sound-host.md). A failing copy is judged against the newest that is sound.
A wipe that fails raises `wipe_delayed`. The whole copy [gives way to make room](r17-junk-fills-the-last-vault-host.md) only on the same terms as before, so not because the other hosts are merely full.

**Tests.** `BadVaultHosts.*` in `unit_warden`, `test_a_full_vault_host.py` (soak), and the mutants `bad-vault-host-*` and `failing-copies-wait-for-each-other`.

**Cost.** A hostile copy can have its seat's shards rebuilt on one host for a while. A bad host is tried again at later turns, which each delays by some seconds.
