# S35: An ending lease that only one follower sees deposes an honest leader

**How it showed.** One honest seat's rebuild was overdue, and its lease had under 5 s left. A hostile seat sent a batch to that seat and one follower. It showed that follower a summary that listed the batch,
under a lease that ended just after the honest one, and showed the others empty summaries under a long lease. The follower complained, the hostile seat joined it, and an honest leader fell.
That happened once in the 3 s of the test, and no payment waited half a second. It breaks [the promise](../../docs/promises.md) that a stolen warden's leases depose no honest leader.

**Found by** the developer, while fixing [S29](s29-a-follower-deposes-beside-an-ending-lease.md), and then shown in the simulator. It needs a seat whose warden's key is stolen too.

**Cause.** The follower sees more than f leases ending, so its backstop holds the leader to a certificate with the longer of them. The leader sees 2f+1 long leases, so it quotes no ending one, also when it is reminded.

**Fix.** It went with [the certificate in each proposal](../prepares-promise-the-disk.md). If 2f+1 seats list a batch, f+1 honest ones prepare it without looking at any lease. So the leader now follows a reminder whatever its leases have left.
While followers checked certificates, these cures were weighed on paper, and none was built.

| Cure | Why not |
|---|---|
| The backstop ignores ending leases, as the quick rule does | A silent leader would then stall payments until an honest ending lease had run out. The follower cannot tell this attack from a leader that censors while two honest leases end |
| The leader quotes any ending lease in a reminder | A faulty seat reminds it with a lease that the others find ended, and they refuse the proposal |
| It quotes one that outlasts the leases of f other seats | With seven seats, a second hostile seat still shows the leader and the follower different leases. And a resumed replica's old summary could be replayed, just before its old lease ends |
| The leader fetches the batch, and then vouches for it | The writer can open another run at the leader, which then cannot list the batch |
| A seat vouches for what a reminder certifies, without holding the batch | Not refuted. It changes what a summary says, on which the availability of batches rests, so it needs the model first |

**Tests.** `BesideAnEndingLease.NorWithABatchThatOnlyItsOwnEndingLeaseCertifies`.

**Cost.** None.
