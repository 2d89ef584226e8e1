# C8: A full inbox silently drops an honest request

**How it showed.** While strangers' probes filled a door's inbox, a gateway's request of 40 transfers was thrown away. It got no refusal, and its connection stayed up.

**Cause.** A full inbox dropped whatever came next, unless that was small and its sender had nothing waiting.

**Fix.** A full inbox sheds all that the heaviest connection has waiting, and ends that connection. No message that was read is lost while its connection lives.
The mesh has the same inbox, and the same rule.

**Tests.** `FullInboxes.*`, `FairInboxes.WhenFullItShedsTheHeaviestSourceAndNoOther`.

**Cost.** If 16 MiB wait for a door's logic and an honest gateway has the most, it must connect again. Thousands of strangers with a little less each can bring that about.
