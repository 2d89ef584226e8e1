# S1971: A door that is never idle overstates its wait, and invites copies late

**How it showed.** Between sites, the slowest requests [waited about 650 ms](../when-a-gateway-holds-calls-back.md) at a door that had fallen silent, although the timeout was 320.

**Found by** tracing 200 gateways in the simulator, with seven seats and answers of 120 ms. The timeouts had not doubled: gateways asked their spare doors after about 325 ms. Those doors held the question.

**Cause.** `Ingress::wait` counted the age of the oldest request that was pending at the last sweep, and went on counting after that request has been answered. Sweeps are 200 ms and four delays apart.
So a healthy door whose requests took 85 ms told of a wait that climbed from 83 to 423 ms, again and again. It invites a copy only while that is under three quarters of the request's age. A change of leader adds to it.

| The slowest 1%, mean ms until the request left the silent door | Before | With the age taken at the sweep |
|---|---|---|
| Two seats' doors fall silent, one seed | 429 | 384 |
| Those seats' replicas too, of which one leads, and hosts stall; three seeds | 518, 514, 487 | 450, 454, 393 |

A request behind the raced one also waits for the copy's answer. Those were a third of these, and left after 550 to 590 ms.

The right column was no fix: it understates a stall, and fails `StalledDoor.TellsItsLongestWaitAndSoonForgetsIt`.

**Fix.** The age grows until that request is answered, and then stays until the next sweep. [At peak](../just-after-doors-fall-silent.md), a copy now leaves one round trip after the question.

**Test.** `StalledDoor.ThatIsNeverIdleTellsOfNoLongerWaitThanAnyRequestHasHad`.
