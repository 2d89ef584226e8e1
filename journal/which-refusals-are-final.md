# Which refusals are final: the gateway says so, where the kind does not

Topic: The ledger and its gateways

A client throws only for `bad-field`, `idempotency-key-reused`, or a refusal with `"final": true`. Every other refusal is `unknown`.

**Problem.** A proxy may hold a copy of a request while the client sees another copy's refusal. A throw says that no copy will ever pay, and [that was false](bugs/w2501-a-call-that-threw-pays.md) for four refusals.
Two kinds are mixed. A return's 404 is final for an entry that is no payment, but not for a position that the journal has yet to reach. `bad-file` is final for a file that does not parse, but not for an account that is blocked.

| Option | Why not |
|---|---|
| Throw for the two kinds that are always final, and nothing else | A mistyped position and a broken file would be `unknown`, and callers repeat those for ever |
| New kinds for the cases that can change | A gateway of 0.4.0 sends the old kinds for them, so a new client would still throw. Programs that match kinds would break |
| Only the gateway's mark, on all four | Beside a gateway of 0.4.0, a misspelt field would be `unknown` |
| **The two kinds, and a mark for the mixed ones** | No status or kind changes, and an older gateway errs towards `unknown` |

**A wrong first idea** was to mark a 404 as final if the gateway had by then seen a longer journal. Another answer can overtake the read that found nothing, so the size must be known before that read. If it is not, the gateway reads the size, and looks again.

**Left.** A field that only a later release knows is `bad-field` at an older gateway, while a newer sibling may pay a copy. So upgrade all of a member's gateways before you send a new field.
