# S1970: A spare door that feigns a short wait can win a new gateway's first race

**How it showed.** A spare door greets with a usual wait of 1 us. It passes nothing on, and hands over the result of the request that the honest door has passed on. Simulated, with answers of 70 ms, four of a new gateway's first twelve payments took 168 to 459 ms.
With answers of 120 ms none was delayed, but 100 payments caused 25 races, where the bound is 7. With a true greeting, the same door causes no delay, and one race in twelve payments.

**Found by** reading the change that made gateways [ask before the timeout](../asking-before-the-timeout.md), whose test has the liar do nothing else.

**Cause.** The hint starts a race at 40 ms, when the honest door is not late. The liar's answer is timed from its copy, so it seems quick. It wins, the honest door is demoted, and the timeout is fitted to that short time. Races then double it again.
If the liar answers first but not in time, no answer is measured, so the timeout stays a guess and the next request is raced too.

**Open.** [A patch](../alternatives/races-on-hearsay.patch) lets no copy win a race that only a greeting started. That meets the bound on races, but a payment still took 299 ms.
It seems that the liar there has the gateway's first request, rides on the honest door's copy, is not demoted, and later gets a trial. The gateway cannot tell that case from the opposite one until it knows the usual latency.
The patch would also let any free rider keep a new gateway for one more request, so it was not taken.

**Tests.** `EarlyQuestions.ADoorThatFeignsAShortWaitAndRidesFree*`, which are expected to fail.
