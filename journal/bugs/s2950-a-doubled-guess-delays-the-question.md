# S2950: A gateway that has timed no answer waits 800 ms at a silent door

**How it showed.** At peak beside two silent seats of seven, the longest wait was about 820 ms in most runs. Gateways of 7164d066 had 123.

**Found by** the benchmarks of release 0.4.0. A developer saw in the timelines that nearly all those requests were sent in the load's first second.

**Cause.** By reading; no gateway was traced. A new gateway asks its other doors early, because its timeout of 400 ms is only a guess. A late first race doubled that guess, and also marked it as no longer a guess, though no answer had been timed. The next request at a silent door then waited the whole 800 ms.

**Fix.** The timeout is a guess until an answer has been timed. The flag for that is gone.

**Gain.** [In turn at peak](../what-a-flood-earns.md#two-prices) beside two hostile seats, fe86f21e's longest wait was over 800 ms in six runs of seven. It is now 99 to 352 in seven. [In nine later runs](../figures-of-slack.md#more-from-the-same-runs) it was 126 to 513, but for 804 and 919 in two whose load generator ran late.

**Cost.** In a stall, such a gateway asks its spare doors sooner. They hold the question, so it sends no more copies.

**Test.** `GuessedTimeouts.DelayNoQuestionThoughTheyHaveDoubled`.
