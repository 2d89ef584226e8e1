# C7: Strangers' tiny TLS records stall a door

**How it showed.** 400 strangers each sent 60 KiB of an unfinished frame, one byte to a TLS record. An honest caller waited for seconds, and no quota saw anything.

**Found by** a review at commit cfc5235.

**Cause.** A record is as much work as a small message. The mesh charges for short ones, but a door has no pace of its own, and its quotas see only whole messages.
A connection's turn was bounded in bytes, not in work.

**Fix.** Where nothing charges for records, a frame may take 16 of them and one more for each 512 bytes; more end the connection. A door also reads 4 KiB at a time,
and ends a connection's turn after 64 records and frames, so tiny records that do make up messages hold nobody for long either.

**Tests.** `TinyRecords.*`, `Connections.ATurnEndsSoonIfItsFramesAreTiny`.

**Cost.** A rule for gateways in [the wire protocol](../../docs/developer/wire-protocol.md#connecting). A door makes one system call for each 4 KiB of a long request, not each 64 KiB.
