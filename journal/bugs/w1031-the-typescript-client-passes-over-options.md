# W1031: The TypeScript client passes over options that it does not know

**How it showed.** `new Gateway(url, { book: 4 })`, which is how Python names a book, paid in the default one. A key that had paid in book 4 would pay again.

**Found by** a model reading the clients. The developer found the rest of this table.

| Mistake | What it did |
|---|---|
| `batch` with `{ gateway: 6, atomically: true }` | Sent a batch that was not atomic |
| `transfer` with `{ gateway: 6, credit_member: 1 }` | Did not check the payee |
| `events("5-aa")`, or `events({ next_after })` | Read the feed from its start, so events would be posted twice |
| `verifyReceipt` with `{ warden_list }` | Did not consult the list of replaced wardens |

**Cause.** The client relied on the compiler, which finds an unknown property only in a literal, and sees no JavaScript.

**Fix.** Every object of options goes through `checkOptions`, which throws a `TypeError` before anything is sent. Bodies need no check here, since they go to the gateway whole.
The Python client takes keyword arguments and dataclasses, so Python itself refuses the same mistakes.

**Cost.** A program that passes a larger object as options, such as its whole order, must now pick the fields.

**Test.** "an option that would be passed over is refused" in `clients/typescript/test/gateway.test.js`. All eleven cases failed before.
