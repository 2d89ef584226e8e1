# A follower is told at once that its query has gone
Topic: History

**Problem.** At peak through rebuilds, an event reached its follower with a p99 of 1,114 ms. Without rebuilds it takes little more than the 100 ms for which a replica lets a query wait.

**Cause.** A follower's query waits at its door's replica. After a handover that replica is killed, 10 to 30 ms after it retires. The door kept no record of the query, and the gateway's connection stayed up.
So the gateway waited for its timeout of 2.4 s, as a trace of the gateways showed.

| Option | An event's p99, ms | |
|---|---|---|
| The retired replica answers its waiting queries at its next look | No better | It dies first |
| The door keeps each caller's waiting query, and puts it to the next replica | 1,114 to 124 at peak on a quiet machine; 745, 754, 958 to 154, 160, 186 under a light load on four busy cores | A replica that comes and goes has every query forwarded again and again. A quota for that would be charged to the gateway, so a hostile replica could have its payments throttled. And the successor must check all followers' signatures at once |
| The door keeps only the query's number, and sends an empty page when the replica changes | 1,933 to 166 | Chosen |

The last row is one run each, side by side on six very busy cores: 500 rows a second, 40 followers, and four handovers in 20 s.

An empty page already meant "ask your next door", so gateways of 7164d066 gain too. It needs no quota: each query, which its gateway has paid for, causes one message at most.
The followers spread over the other seats, whose replicas have often checked their signatures before.

**Not covered.** A gateway that has several waiting queries at one door is told only of its last. The library has one.
