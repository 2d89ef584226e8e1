# G10: After many stalls, f doors hold a payment for seconds

**How it showed.** After 60 stalls, the doors of two seats of seven held a payment for 2.4 s, where 500 ms are promised.

**Found by** a review at commit cfc5235.

**Cause.** Every stall spent dials, and the debt lengthened the wait before a third seat was dialled, for many minutes after the cluster was well again.

**Fix.** The debt lengthens that wait beyond 360 ms only while the cluster is known to be slow: an answer was that late with doors open in f+1 seats, and no quicker one, and no 5 s of silence, has come since. The payment now waits 300 to 330 ms.

**Tests.** `DoorsAfterStalls.*`, and the mutant `router-stalls-buy-time`. `ThirteenSeats.*` still hold the handshakes down.

**Cost.** Stalls of over 270 ms that recur more than 5 s apart can each cost a gateway f-1 handshakes. So can each request of a gateway that pays more rarely than that, while the cluster is as slow.
