# S1971: A door that is never idle overstates its wait, and invites copies late

**How it showed.** Between sites, the slowest requests [waited about 650 ms](../when-a-gateway-holds-calls-back.md) at a door that had fallen silent, although the timeout was 320.

**Found by** tracing 200 gateways in the simulator, with seven seats and answers of 120 ms. The timeouts had not doubled: gateways asked their spare doors after about 325 ms. Those doors held the question.

**Cause.** `Ingress::wait` counts the age of the oldest request that was pending at the last sweep, and goes on counting after that request has been answered. Sweeps are 200 ms and four delays apart.
So a healthy door whose requests took 85 ms told of a wait that climbed from 83 to 423 ms, again and again. It invites a copy only while that is under three quarters of the request's age. A change of leader adds to it.

| The slowest 1%, mean ms until the request left the silent door | Today | With the age taken at the sweep |
|---|---|---|
| Two seats' doors fall silent, one seed | 429 | 384 |
| Those seats' replicas too, of which one leads, and hosts stall; three seeds | 518, 514, 487 | 450, 454, 393 |

A request behind the raced one also waits for the copy's answer. Those were a third of these, and left after 550 to 590 ms.

**Not shown.** The real runs had 594 to 710 ms, with a hundred times the gateways. A door looks at only 100 held questions every 5 ms, which may explain the rest.

**Open.** The right column is no fix as it stands: it understates a stall, and fails `StalledDoor.TellsItsLongestWaitAndSoonForgetsIt`. The age should grow until that request is answered, and then stop. That was not tried.

**Test.** `StalledDoor.ThatIsNeverIdleTellsOfNoLongerWaitThanAnyRequestHasHad`, which is expected to fail.
