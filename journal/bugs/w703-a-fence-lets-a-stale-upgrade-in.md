# W703: After an interruption, a machine takes a stale upgrade

**How it showed.** The old release ran again after a motion was signed, and all 28 machines refused that motion. The operators made a second. Its roll-out was killed, and was repeated with the first by mistake.
All 28 now took it. The cluster served without a confirmed transfer, its money was spent again, and `audit` was clean.

**Found by** a model reviewing the design. A model following its leads showed it on a whole cluster.

**Cause.** The fence in a home's configuration was taken to mean "checked already". But it does not say against which motion, and the motion is stored only later.

**Fix.** Each run checks a home again, until its files have begun to move. They move only once the motion is stored, and from then on no other motion is taken.

The rival was to put the motion's digest into the fence. That would bind a machine to a motion before anything needs it to be, and would still trust an old check.

**What remains.** [W188](w188-a-stale-upgrade-passes-after-rebuilds.md) has the other ways in which a stale motion can pass.

**Tests.** `test_an_interruption_lets_no_stale_motion_in`, with kills at three places.

**Cost.** A repeated run needs the first one's `--ignore-seat` too.
