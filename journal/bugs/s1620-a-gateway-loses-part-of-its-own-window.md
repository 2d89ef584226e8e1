# S1620: A gateway with a backlog loses part of each window, and stands still

**How it showed.** At the end of an overload, only the three busiest gateways had payments left. Each was answered 12,834 payments in 0.3 s, and then nothing for 1.4 s, again and again. So the cluster settled 28,000 rows a second where it could do 65,000.

**Found by** reading the record of [the overload's test](s370-what-an-overload-still-breaks.md) by gateway and tenth of a second.

**Cause.** 12,834 is 18 full requests, which is 1 MiB: the send queue of a gateway's connection. A gateway may have 16,000 operations in flight and more, and with a backlog it sends them in one turn. The rest were dropped without a word.
The gateway then held all else back behind those requests, until they were late and it sent them again. We first suspected the door's throttle, and then calls that came back `behind`.

**Fix.** The queue holds the largest window, 256 requests of 64 KiB. It takes memory only while they wait. A door that does not read can thus keep 16 MiB of a busy gateway's memory, where it kept 1.

**Test.** `DoorServers.AWholeWindowOfTheLargestRequestsArrives`. The simulator's gateways have no such queue, so no scenario showed it.
