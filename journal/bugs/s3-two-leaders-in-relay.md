# S3: Two leaders in relay pay nothing

**How it showed.** Two hostile seats of seven, with their wardens, each ordered 64 empty blocks and its own handover, and named the other as deputy. Nothing was paid in 20 s.

**Found by** a review at commit cfc5235.

**Cause.** Each epoch started the followers' clocks again, and each new leader had fresh grace. The gap between a seat's handovers is waived after 128 blocks. Closing that waiver does
not help: with one honest clock ahead, they can date each handover before the last.

**Fix.** The [backstop](../../docs/internals/protocol.md#the-longest-delay) keeps each lane's wait and each seat's charge across views and epochs. And a seat has fresh grace only if f others have
led since it last did. The payment now takes under 0.5 s, or 1.7 s with the backstop alone, and then an honest seat leads. With no gap between handovers at all, and an epoch every 4 ms, it takes 2.1 s at seven seats and 3.2 s at ten.

**Tests.** `*/LeadersInRelay.*`, `*/LeadersInRelayByTwoClocks.*` and `EpochsWithoutPause.*`, which hold the attacker to the stated bound.

Once followers waited for a block's date, the relay by two clocks stopped at its first block, and its test passed without an attack. The accomplice now votes too, so that the fast clock's vote makes the others adopt the block.
The test requires the handovers, and that the second is dated over a second before the first.

**Cost.** As for [S1](s1-a-two-faced-leader-stops-all-payments.md). Two seats in relay that stay below the backstop's patience can still delay payments by some hundreds of milliseconds, until their grace is gone.
