# W866: The TypeScript client drops a field that is NaN, and pays

**How it showed.** With `credit_member: Number("CU-2")`, a payment settled to another member's customer.

**Found by** a model testing the clients, on real processes.

**Cause.** `JSON.stringify` writes NaN and Infinity as `null`, which a gateway takes for an absent field.

**Fix.** The one function that writes a request throws a `TypeError` for those, in any field.

**Rejected.** Refusing `null` at the gateway: many serialisers write that for a field that is not set.

**Cost.** None.

**Test.** "a number that JSON would drop is not sent", in `gateway.test.js`.
