# R80: Junk on every vault host of a seat is never wiped

**How it showed.** Two shards, one on each of a seat's two vault hosts, filled their hosts with junk and exited. After 200 s, or ten periods, both files were still there. The seat had no vault, raised `shard_down` and `no_free_host`,
and its window of vulnerability kept growing. No answer was wrong. It broke P20, P29, P33 and P37.

**Found by** a tester of the wardens, on real processes.

**Cause.** Only a new copy lets an old one be wiped. A new copy that does not fit could wait beside the old one only on the seat's last host, and a full host that answers still counted as another host.
So the fix of [R17](r17-junk-fills-the-last-vault-host.md) did not apply.

**Fix.** A new copy may also wait beside one that keeps failing, if no other host has room. The evidence for the wipe is the same as in R17, so the model has not changed.

**Tests.** `TightVaultHosts.JunkOnEveryHost*` and `TightVaultHosts.ACopyThatRunsStays*`, and `test_junk_on_every_vault_host_is_wiped` in the soak. Mutants `full-hosts-keep-their-junk` and `full-hosts-cost-a-running-copy`.
Two tests of full disks on real processes mounted only a host's `disks` folder, while the agent measures its home, so the check for room never refused a copy in them. They now also run with the whole home mounted.

**Cost.** A seat whose vault hosts are all truly full wipes a shard that keeps failing, on the word of 2f+1 other seats, and fetches it again.
Junk beside copies that still run is not wiped while every host is full. That is [R81](r81-junk-beside-a-running-copy-stays.md).
