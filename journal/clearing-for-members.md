# Clearing for members: paths, clients and commands

Topic: The ledger and its gateways

## The problem
The ledger had holds, returns, accounts and windows, but a member could reach none of them. The commands also disagreed with HTTP: a statement's reference was hexadecimal in one and text in the other,
a payment's answer had no time, and a funding's receipt named no account. Only the chosen options were built.

## A return names only its original
The ledger takes a return's accounts, and the original's amount and time, on trust. The caller could send them, but a slip would then become a false claim that is kept for ever.
So the gateway reads the proved entry, and fills them in. That costs an ordered read and a page for each return. The entry never changes, so a retry at any gateway makes the same call.

Two things follow. If that read times out, the answer is a 503 and not a 202, since an id without a verdict is a hash of the whole call. And the read is one more place where a thief's request could wait through a revocation, so the admission is compared after it.

## One list of cases for two clients
Each client must decide when a failure is certain, and two sets of tests would drift apart. `clients/retry-cases.json` scripts a server for both.
Writing the Python client showed one difference: TypeScript took any JSON with a 200 for a verdict, such as a proxy's `{"status": "ok"}`. It now retries.

A return's 404 is thrown at the first attempt, like a 422. It is about contents that every attempt shares, and as `unknown` it would have callers retry for ever.

| Python's libraries | Rival | Why |
|---|---|---|
| cattrs, with dataclasses | pydantic | Debian has pydantic 1 and PyPI has 2, which differ |
| PyNaCl | cryptography | libsodium refuses keys of small order, as the servers do. With OpenSSL, TypeScript needs a list of them |
| httpx | requests | It comes with types |

## Commands print the gateway's JSON
They call the functions that write HTTP's answers, so the two cannot drift again. Old fields stay beside the new ones, apart from the statement's hexadecimal reference.
`--timeout` already meant how long to wait, so a hold's is `--hold-timeout`. All calls share `transfer`'s note of an untold key, so a killed `return` is no more repeated than a killed transfer.
