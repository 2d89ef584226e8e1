# W39: Asking about an id that was skipped makes a payment

**How it showed.** `keelhold transfer --id N` only asks about an earlier transfer. With a bare id that the outbox had skipped, as it does after `bench`, it moved the money if the outbox still had an earlier payment, as it has after a kill.

**Found by** a tester of the clients, by reading. It was then reproduced on real processes.

**Cause.** To ask about an id below the outbox's next, the gateway sent the transfer again, in the belief that the id was spent. A skipped id is not spent until an order has raised the floor, and that earlier payment holds that down.

**Fix.** That of [W7](w7-a-gateway-restored-with-its-memory.md): a gateway with an outbox signs only what waits in it, and every other question is a look-up.

**Tests.** `OutboxFaults.AskingAboutAnIdThatWasSkippedPaysNothing`. Mutant `gateway-question-pays`.

**Cost.** None.
