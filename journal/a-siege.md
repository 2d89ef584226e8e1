# A siege: strangers and hostile seats at once

Topic: Checking and measuring

Each of the attacks C1 to C7 had a test of its own. `tests/cluster/test_siege.py`, in the soak, plays six of them together under a recorded load. Every request was answered, every seat was rebuilt, and no process ended by itself.
Its first run showed [C17](bugs/c17-a-frame-decodes-to-64-times-its-size.md), and its limits on memory were then set to catch that.

## What it plays
- **Strangers, throughout, at every port that listens:** unfinished and strange TLS messages (C1), endless HTTP headers (C3), floods of probes (C6) and one-byte records (C7). That includes an HTTPS gateway and the console.
- **f seats,** whose own processes are stopped. They pass replicas' and wardens' handshakes on to honest processes (C2). Under leases from their wardens' keys, they send every honest replica, vault and door the frames that cost most to refuse (C4).
- Once every other seat's replica, door and vault has been rebuilt twice, the attacker lets those seats go. When they are whole it takes f others.

It ends with `audit` and the checker. It fails if an attack was never played. The processes of a seat that is being held may end, since the test kills some and the others' leases run out.

With C2's fix taken out, every request was still answered, in the pauses between the attack's rounds of 8 s. The longest waited 9.4 s. So the test now also fails if one waits 6 s.

## Totals
One run of each, at 100 requests a second with a rebuild every 20 s. The machine's 32 cores were shared, with a load average near 200, so the waits say little and the attacks were slower than they could be. All four compilations were clang's.

| | 4 seats, before C17's fix | 4 seats | 7 seats |
|---|---|---|---|
| Seconds | 111 | 111 | 115 |
| Requests, all answered | 11,844 | 11,844 | 12,223 |
| The longest wait | 1.7 s | 0.3 s | 0.6 s |
| Rebuilds of replicas, doors and vaults | 18, 17, 20 | 19, 17, 20 | 34, 30, 37 |
| Visits to a port with strange TLS | 435 | 446 | 441 |
| Endless headers | 972 | 933 | 1,084 |
| Probes | 12.4 million | 14.7 million | 5.2 million |
| One-byte records | 9,945 | 20,116 | 2,116 |
| Relayed handshakes | 892 | 982 | 2,819 |
| Costly frames | 293 | 587 | 119 |
| The largest replica, door and vault, in MB | 1,517, 527, 531 | 167, 117, 33 | 129, 78, 29 |
