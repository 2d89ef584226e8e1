# G926: Two lost spare hosts stop an upgraded cluster

**How it showed.** Two seats had each lost their first replica host, and were rebuilt elsewhere. After an upgrade the cluster did not start. Replacing those hosts by the guide left both seats unfit to vote, and all raised `votes_lost`.

**Found by** a model testing the operator's tools, on real processes.

**Cause.** An upgrade seats each first replica on the seat's first host, and only `upgrade --from` wrote its disk. A new host got none, so the warden started that replica on an empty bay.

**Fix.** `join --upgrade` writes the same disk on a first replica host. It cannot know whether that replica has voted, and need not: the disk is then an old copy, and a first replica always reads its witnesses before it votes.
`join` gives no witness a first copy, since that would say that there were no votes. If the seat has moved on, the disk is a stray, and is wiped.

**Rejected.** Refusing before the signature: the office sees copies of disks, not which hosts are alive, and one may die afterwards. Naming each seat's first host in the motion has the same gap.

**Cost.** Each later replacement of a first host writes one checkpoint for nothing. With more than f such hosts dead, the cluster waits until they are replaced.

**Tests.** `test_two_lost_first_hosts_are_replaced_after_the_upgrade`. Its `soak` case also starts the cluster.
