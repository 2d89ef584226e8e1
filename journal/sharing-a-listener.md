# Sharing a listener among strangers

Topic: Rebuilds

A connection that has proved no key gets a place and a handshake according to its source address, not its time of arrival. When a listener is full, the source that
holds the most loses its oldest connection. Addresses of known peers and gateways have room of their own.

## The problem
A listener kept 512 unproved connections and dropped the oldest. On loopback a handshake takes under a millisecond, so our floods never hurt. With a round trip of 30 ms,
17,000 silent connections a second push each honest handshake out before it ends. Successors could not join, leases ran out, and 7 of 28 payments went unanswered.

## Options
| Option | Why not, or what it leaves |
|---|---|
| A larger table | The rate needed grows only in step with it, and a process has 20,000 descriptors |
| `TCP_DEFER_ACCEPT` | The kernel passes silent connections on as soon as it turns to SYN cookies, and one byte defeats it |
| Silent connections apart from handshakes | A ClientHello can be recorded and replayed. It costs the flooder one `send`, and us an X25519 exchange |
| A quota for each address | Whoever has a /16 has 65,536 quotas |
| A signed token in the first flight | Checking it costs a core at 20,000 a second, and a new gateway has nothing but a key that the door may not know yet |
| **Two stages, each shared fairly at every byte of the address** | Callers at the flooder's own address compete with it |

Only the first design and the last were run. The others were dismissed by the arithmetic above.

A connection first waits, which costs a descriptor. Once it has sent something, sources take turns at starting handshakes. No handshake is displaced within 250 ms, so
a flooder that leaves its handshakes open gets about 2,000 a second. One that hangs up at once can keep the handshake thread busy, but every other source still gets its turn.
The HTTP gateway uses the same queue (`io/source_queue`).

## Measured
`test_connection_floods.py`, once each on a quiet 32-core machine: a round trip of 30 ms, a rebuild period of 20 s, and 60 s of flood at every replica host. In all four cases
an alarm named the flooder, every seat was rebuilt, a new gateway connected, and every request was answered.

| Flood | Connections a second at each port | The test |
|---|---|---|
| Silent, at the peer ports | 19,145 | passes; p99 203 ms |
| Stalling in the handshake, at the peer ports | 19,888 | passes; p99 199 ms |
| Silent, at the doors | 11,940 | **fails**, since the flood fell short of 20,000 |
| Stalling, at the doors | 15,958 | **fails** likewise |

The two failing cases stop before their audit.

### Why the flooder was slower at a door
We suspected a full backlog. But the flooder never waits for the listener: it counts a connection as soon as the SYN is sent. It had one thread for each port, which must spend less than
50 us on a connection. On loopback that thread also runs the listener's side of TCP, and wakes every thread that waits on the listening socket: one at a peer port, and up to four at a door.
A silent flood for 3 s, twice, on a machine with four times as many runnable threads as cores:

| For each connection | Peer port, run 1 | Door, run 1 | Peer port, run 2 | Door, run 2 |
|---|---|---|---|---|
| Times that a replica's thread went to sleep | 0.39 | 1.21 | 0.46 | 1.83 |
| The flooder's CPU time | 31 us | 35 us | 42 us | 60 us |
| The replica's CPU time | 23 us | 28 us | 31 us | 60 us |

A quiet machine has more sleeping threads to wake, so we expect a wider gap there. The flooder now has four threads for each port, with the same rate and the same number of connections held. Under that load it
reached 16,188 a second at a door where one thread reached 13,399, and 17,993 against 9,019 when stalling. **The test has not yet been run again on a quiet machine.**

We left the listener as it is. `EPOLLEXCLUSIVE` would wake one thread, but nearly always the same one, and each thread has only its share of the room for handshakes.

## TLS is OpenSSL's again
In the same change the record layer that we had written ([threads](threads.md)) was deleted. It was fast and passed RFC 8448's vectors, but it was our own code in a
cryptographic protocol, and it could not change keys. OpenSSL would process any number of key updates and session tickets, each far dearer for us than for the sender, so we
accept only a key update, and only after half of a key's lifetime.

The cost, at peak through rebuilds on a quiet 32-core machine, in four runs of 30 s each, taken in turn:

| | Our record layer | OpenSSL's |
|---|---|---|
| p50, median run | 10.1 ms | 10.6 ms |
| p99, median run | 20.4 ms | 21.4 ms |
| p99, best run | 16.9 ms | 18.2 ms |
| p99, worst run | 24.6 ms | 25.3 ms |
| A replica's memory, on average | 180 MB | 215 MB |

The difference in latency is within the spread of the runs. The memory is OpenSSL's state for each connection.
