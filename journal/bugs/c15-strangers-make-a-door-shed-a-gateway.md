# C15: Strangers make a door shed an honest gateway

**How it showed.** 1,100 strangers each sent 32 KiB of a frame, and stopped. A gateway whose request of 1,024 transfers was still on its way lost its connection first. So it did beside 1,100 connections of another member.

**Found by** a review of the code, on a real door's server.

**Cause.** When its buffers passed their limit, a carrier closed the heaviest connection, whoever's it was. [C8's fix](c8-a-full-inbox-drops-an-honest-request.md) had taught only the inbox to weigh accounts.
And a door had just two accounts: all gateways shared one, and operators and wardens were among the strangers.

**Fix.** The account that holds the most loses its heaviest connection, in the mesh too, where a seat is an account. At a door, each member, warden and operator is an account, as in the quotas. Frames that wait for a decoder now count.

At first a replica that is its own door could not look a gateway up by its key. All its gateways shared one account, so one member's stolen keys could cost another a connection, which breaks P22.
It now finds the gateway in its table of tag keys, and the member in the ledger. As at a door, a key that several members have is charged to none of them, and a revoked key is a stranger's.

**Tests.** `Shedding.Takes*`, `OwnDoorMembers.*`, and [the siege](../a-siege.md).

**Cost.** None was measured.
