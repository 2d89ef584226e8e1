# Sharing a listener among strangers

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

## TLS is OpenSSL's again
In the same change the record layer that we had written ([threads](threads.md)) was deleted. It was fast and passed RFC 8448's vectors, but it was our own code in a
cryptographic protocol, and it could not change keys. OpenSSL would process any number of key updates and session tickets, each far dearer for us than for the sender, so we
accept only a key update, and only after half of a key's lifetime.
