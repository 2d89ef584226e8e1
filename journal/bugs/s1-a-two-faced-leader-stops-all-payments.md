# S1: A two-faced leader stops all payments

**How it showed.** One hostile leader of four showed each follower in turn a block with all that was certified, and had the other two decide an empty one. After 60 s and 4,500
blocks nothing was paid, no rebuild went through, and it still led. A milder form delayed every payment by 150 ms.

**Found by** a review at commit cfc5235.

**Cause.** Followers timed proposals, not execution. Only the proof of two proposals stood in the way, and the leader could suppress that in four ways: a vote of a later view or a
false signature displaced its recorded vote, a proof against a later incarnation displaced the evidence, and false votes spent the followers' budgets for checks.

**Fix.** There are two, and either ends the stall.

- `ordering/backstop`: what is certified must be executed in time. [The protocol](../../docs/internals/protocol.md#the-longest-delay) has the rule, and the longest delay that is left.
- A follower keeps the leader's checked signature with the block, and shows it to each seat that prepared another. That seat checks it against its own block and complains, whatever
  evidence it holds. Shown votes no longer share a budget with accusations.

| Option for the backstop | |
|---|---|
| Mend each trick, and have none | Beaten twice |
| Start the clock again with each view or epoch | An accomplice hands the lead back ([S3](s3-two-leaders-in-relay.md)) |
| Clear a seat's charge when the lane executes | The leader may then hold every payment for just under its limit, for ever |
| End a doubling once waits are short | A faulty leader keeps them long |
| **Keep the charge, and pay it off slowly; let a doubling lapse** | |

**Tests.** `TwoFacedLeaders.*`, of which two drop every proof so that the backstop stands alone; `MuffledWitnesses.*`; `ShownVotes.*`; `Backstops.*`; `Overloads.*`; and on real processes
`keelhold attack two-faced`, in `test_two_faced_leader.py` and `test_attacks.py`.

**Cost.** An honest leader is replaced if execution is over 250 ms late for 750 ms in all, whatever the cause. With every job taking up to 1.5 s, the simulator changed leaders 18 times in
120 s, and payments went on. No format changed.
