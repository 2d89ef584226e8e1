# W62: A payment that `recover` lost is called void, and is then paid twice

**How it showed.** A payment had settled, and `recover` lost it. `keelhold transfer --id` said that the id was void, and advised sending the transfer anew, which the member did. A retry of its key, or the release of another payment,
then held the first one again, and its release paid a second time.

**Found by** a tester of the clients, on real processes.

**Cause.** The command looked only for a release *from* that id. It did not know of a key that stood for the id, or that the id was itself a release.

**Fix.** Before it says void, it reads every key of the outbox, the records of releases too. If one has that id and those contents, it follows the payment as a retry of the key would, and so holds it again.

A tester of that fix was still told void after leaving out the payment's reference. So a void id that a key stands for is now followed whatever contents are given.

**Tests.** `OutboxFaults.ALostPaymentThatAKeyLeadsToIsNeverCalledVoid`. Mutant `gateway-lost-key-called-void`.

**Cost.** Asking about a void id reads all keys once. That was not timed on a large outbox.
