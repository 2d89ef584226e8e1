# W2020: A call that was refused for its key's rights pays later

**How it showed.** A gateway whose key lacked `pay` answered 403, "This attempt did nothing". `keelhold transfer` said the same, and forgot its key.
Both had signed the call. One hostile door could keep it until the operators gave the key the right, and then have it executed. A clerk who had asked for the right, and run the command again, paid twice.

**Found by** a model writing a judge for P123, from the sentence "a call that was signed before the change gets the new ones" in [the journal](../a-change-of-rights-is-no-admission.md).
It was shown on the real ledger and payer in simulated time. No kind of `keelhold attack` keeps a command for that long.

**Cause.** Every admission used to void all signed calls. Once a change of rights no longer did, the ledger's `not_admitted` stopped being final, and the gateway and the command still took it so.

**Fix.** Only a request that was never signed is refused. If the ledger refuses a signed call, HTTP answers 202, and the command says `unknown` and keeps its key. Both name the right.
From then on, that book's payer reads the key's rights with the book. It signs no call that they do not allow, and reads them once more before it answers 403. A key that has paid still gets its verdict.

| Rejected | Why |
|---|---|
| An admission that widens rights voids signed calls | It is the only fix that makes the first refusal final. But stop orders name the same number, so it would void those (P127), also under the key's other gateway numbers |
| The refusal uses the key up, as a decline | A key that may only read could then write entries, and use up its siblings' idempotency keys |
| Read the rights before every call | It doubles each payment's latency, and the rights can still change in between |
| Say in the 403 that it may still pay | P42 promises that a 4xx did nothing |

**Cost.** The first request beyond its rights, after a gateway's start or a narrowing, gets a 202, and its retry the 403. Each run of a command is such a first request.

**Tests.** `NarrowedKeys.*`, `test_rights_of_keys_and_tokens`, and the mutants `signed-call-refused-for-good` and `payer-signs-without-the-right`.
