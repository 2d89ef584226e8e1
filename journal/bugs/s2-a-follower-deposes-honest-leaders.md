# S2: A follower deposes every honest leader

**How it showed.** One hostile follower of four took the lead within 0.4 s. It showed the leader alone a summary that certified a batch, and withdrew it a millisecond later.

**Found by** a review at commit cfc5235.

**Cause.** The leader timed its own proposals. It had noted the certificate, its proposer no longer saw it, and a reminder to itself went nowhere. Its complaint and the hostile one made f+1.

**Fix.** A leader does not time its own proposals. Its 2f honest followers do, and they hand it the certificate. It still times its view's start and its blocks' decisions.
The backstop, which does run at the leader, hands the certificate to its own proposer.

**Tests.** `WithdrawnSummaries.*`.

**Cost.** None.
