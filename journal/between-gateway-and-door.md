# What a request costs between gateway and door
Topic: The ledger and its gateways

An answer leaves out the leases that its connection has carried already, which takes it from 1,447 bytes to 901 at seven seats. The packets cannot be made much fewer.

**Problem.** [At full size](time-at-full-size.md), the way to the door and back took 50 to 161 ms of the mean, and the machines' tunnels were nearly full.

## Packets and bytes
| For each request | | What was done |
|---|---|---|
| The request, the answer, and an acknowledgement of each | 4 packets | Nothing. Between near machines Linux delays an acknowledgement by 40 ms at most, and both an answer and the next request come later. Each message is already one write |
| Questions and copies of races | 9% more messages at 120,000 a second, and 14% under a flood | [Fewer copies](asking-before-the-timeout.md#two-smaller-changes-to-races) |
| Copies that begin a trial | 2.5%, nearly all in a gateway's first minute | Nothing |
| Keep-alives of idle spare doors | By arithmetic 5% at most, since both ends probe | Nothing. Half could be saved, if a door kept dead callers for minutes |
| The leases of f+1 endorsers | 546 of the answer's 1,447 bytes | They travel once. With TLS, an answer was just over one packet of an ordinary network, and now fits |

Both ends remember each seat's lease from the last whole answer. A door numbers the leases itself: a fingerprint that is short enough to keep for each connection could be made to collide by a hostile warden, and an honest door would be blamed.
The gateway's end puts the leases back before anything is verified, so no logic sees the difference. Gateways of 0.3.2 and clients of the documented protocol get whole answers.

## Processor time
A profile of four seats at 16,000 a second from 8,000 gateways, on a machine whose host withheld much, showed nothing large.

| Thread | Its largest parts |
|---|---|
| A door's connections | Sending, in the kernel, 34%. Other system calls 19%. The rest is spread thin, and looks like cache misses on each connection's TLS state |
| A door's logic | No function has 5%. It checks no gateway's signature |
| A gateway | Signing about 22%, and sending 16%. The rest is spread thin |

Reading found that each request put off a timer of its connection, for which a quiet gateway then woke once more. It now does so only while it has a door to close. That was not timed by itself.

## A door at the gateway's own site
A gateway's f+1 seats follow from its key, so at seven seats on four sites, 29% of the gateways have none at their own site, and 57% at the site with one seat. That costs them 10 to 15 ms.
We left it. With equal loads at the sites, the lone seat would get 25% of all requests in place of about 14%, and so would the survivor of each site with a silent seat. Its doors' queues would cost more than the distance.

## Rebuilt doors
A draining door told its last callers just as it was ended. They took the seat for lost, dialled another, and came back later. It now tells the last with a fifth of the time left, or 1 s if less.
That is one part of [a patch](alternatives/gentler-rebuilds-for-many-gateways.patch) whose parts [were not timed apart](handshakes-at-a-door.md#60000-gateways-and-a-period-of-20-s).
