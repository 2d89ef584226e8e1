# C8: A full inbox silently drops an honest request

**How it showed.** While strangers' probes filled a door's inbox, a gateway's request of 40 transfers was thrown away. It got no refusal, and its connection stayed up.

**Found by** a review at commit cfc5235.

**Cause.** A full inbox dropped whatever came next, unless that was small and its sender had nothing waiting.

**Fix.** A full inbox sheds all that the heaviest connection has waiting, and ends that connection. No message that was read is lost while its connection lives.
That alone let 400 strangers, each with a little less than a gateway's request of 1,000 transfers, have the gateway closed. So the connection is taken from the account that has the
most waiting. At a door all strangers are one account, and all gateways another. In the mesh each seat is one.
A gateway that called while the door was joining stayed among the strangers, and was still shed. Its key is now looked up again at each greeting.

**Tests.** `FullInboxes.*`, `FairInboxes.WhenFullItShedsTheHeaviestSourceAndNoOther`.

**Cost.** If 16 MiB wait for a door's logic, half of that from gateways, the gateway with the most must connect again. A member with a few dozen keys could make that an honest one.
