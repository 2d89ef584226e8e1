# W19: One replica declares that the cluster has stopped

**How it showed.** A replica that reported more than f unfit seats made its warden raise `votes_lost`, which pages, while the cluster served. The runbook's entry leads towards `recover`.

**Found by** a review at commit cfc5235.

**Cause.** The warden repeated the word of a sandboxed process.

**Fix.** While its replica says so, the warden has a read of the ledger ordered once a second, and raises the alarm only when one has gone unanswered for 2 s. The age of the
newest block would not do, since an idle cluster makes none. A liar could still name the wrong cause for a true outage, so the alert pages only once more than f seats raise it.

**Tests.** `LyingReports.*`, and two cases in `alerts_test.yml`.

**Cost.** The alarm comes 2 s later. A lying replica can cause one empty block a second.
