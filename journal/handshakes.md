# Handshakes without certificates

Topic: Processes

**Problem.** Both ends of every connection prove an Ed25519 key, and 6,000 gateways may reconnect at once. Nobody needs
a certificate's names or dates: a lease or the ledger says what a key is worth.

**Options.** CPU time of both ends together, in memory, with OpenSSL 3.0; 500 handshakes a thread, one run, on a
32-core machine that was busy with other work.

| How keys are proved | 1 thread | 4 threads |
|---|---|---|
| Self-signed certificates on both ends | 782 us | 1,855 us |
| A certificate for the listener; the dialler signs in its first frame | 570 us | 1,360 us |
| No certificates; both ends sign the TLS exporter | 408 us | 610 us |

**Choice.** The last. TLS 1.3 runs with a public pre-shared key and X25519, which gives a fresh secret shared with nobody
in particular. Each end then signs its side's name and the exporter (RFC 8446, 7.5). A man in the middle has two sessions
with two exporters, so he can pass on neither proof; `tests/unit/io/connection_test.cpp` tries. No X.509 from a stranger is
parsed, and libsodium alone judges signatures. The price: the dialler waits one more round trip, and shows its public key
to whoever answers. That stops no one from copying the bytes of a whole session to another listener, so each end now also
[signs whom the call is for](bugs/c2-relayed-handshakes-cut-honest-links.md).

**A wave.** Handshakes run on threads of their own, at most 16 at once towards one address, in a line. A listener keeps 512 unproved
connections and drops the oldest.

**Wrong guess.** At first those threads had niceness 10, like copying history, and a dial's five seconds included its
wait for a turn. With a load average of 50 on 32 cores, 2,445 of 6,000 simultaneous dials timed out. With niceness 5, and
waiting dials kept for as long as earlier ones get through, all 6,000 were up in 2.4 s (load average 70; one run each, so
the two changes were not told apart). An idle connection then held 15 KB of heap at each end.

**A collapse.** It was 64 at once, the oldest first, until the [storm](../docs/promises.md) left 1.6 million requests
unanswered beside a healthy cluster of seven. The 6,000 gateways of `bench` share four handshake threads. After every replica was killed,
1,800 handshakes took turns on a busy machine, nearly all were given up on after 2 to 8 s, and each was replaced by another. Eight seconds
after such a kill, the doors had 350 callers; with 8 at once and the newest first, 3,800 (one run each, side by side). The newest first
alone did not help. 16 was chosen for distant doors, where each handshake holds its place for several round trips.

That was not the cause, and the newest no longer go first: see [finding a door again](finding-a-door-again.md).
