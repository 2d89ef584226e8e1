# G671: In a stall, callers that have hung up keep every place

**How it showed.** 150 callers each waited a second, hung up and tried again. `/metrics` then got no answer in 10 s.

**Found by** a model testing the clients, on real processes.

**Cause.** Nothing watched a socket while its request waited.

**Fix.** A waiting request looks at its socket every 100 ms. If the caller has closed it and another connection needs the place, it is given up. The payment goes on.

**Rejected.** Closing at once: a caller that only shuts its sending half looks the same, and is owed its answer.

**Cost.** Such a caller loses its answer if the gateway is full.

**Tests.** `test_callers_that_have_hung_up_give_up_their_places`.
