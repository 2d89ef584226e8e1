# W742: In a quiet cluster, expired holds keep their money

**Open.** No fix has been built.

**How it showed.** One member's 10,000 holds expired while little was sent. Another member's hold expired behind them. Half a minute later, that member's payment from the freed money got the final verdict `insufficient_funds`.

**Found by** a model testing the core.

**Cause.** A block ends at most 1,024 holds, and a leader proposes a block only for new requests. Nothing asks for another while due holds remain.

**The fix to try.** Have blocks proposed while holds are due. That changes when a leader must propose, so it needs the model first.

**Test.** `QuietCluster.EndsAllTheHoldsThatAreDue` is expected to fail.
