# G17: The TypeScript client gets no answer if its patience is very long

**How it showed.** With `patienceMs: Infinity`, every attempt was aborted, and a healthy cluster gave no answer.

**Found by** a tester of the clients, on real processes.

**Cause.** `setTimeout` takes anything above 2^31 - 1 ms for 1 ms.

**Fix.** An attempt's timer is at most that long. A patience of `NaN`, which did the same, is a `TypeError`.

**Tests.** `clients/typescript/test/gateway.test.js`. Mutant `typescript-timer-overflows`.

**Cost.** None.
