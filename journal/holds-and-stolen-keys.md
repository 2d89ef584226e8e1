# Holds of a revoked key, and of a limited one
Topic: The ledger and its gateways

**The problem.** A hold is a payment that is signed now and made later. Two rules looked only at the signing: [a revocation](bugs/w2600-a-revoked-keys-holds-still-pay.md), and [a key's limit](bugs/w2601-holds-carry-a-key-past-its-limit.md).
`spec/rights.py` had missed both. It counted what a thief took by the window in which it had signed, and had no revocation. It now counts by the window in which money leaves. It holds in 442 states, and fails without any one of four new rules.

## A revocation
| Option | Why, or why not |
|---|---|
| Decline the capture, and leave the hold | The victim's money and cap stay locked for 30 days, and only the payee can void |
| End the holds in the revocation's own block | A stop order must be quick, and a member may have any number of holds |
| **Make them due** | Chosen. No call executes while a hold is due, and each block already ends 16,384 of those. So there is no new entry, verdict or bound, and a gateway of 0.4.0 follows it as an expiry |

Marking looks at each hold of that one member, which its `max_holds` bounds.

**By key, and not by gateway number.** A thief can sign under every number that has the key, and one of those may have got a new key since. The model has that case. In return, a routine change of keys ends nothing, so after a theft the operators must revoke before they admit a new key.

**Holds from before version 4** have no signer. Sparing them would leave the hole open for 30 days after the raise. So any revocation at their member ends them. That can cost an honest payee its guarantee, once, but nobody loses money.

**Cost.** 45 bytes for each open hold, and one more insertion and removal. Transfers touch none of it.

**The audit** cannot read the founding's keys from the journal. At first it demanded `gateway-public-keys` at any revocation beside open holds, and five of 300 seeds failed, since the simulated auditor has no such file.
Without it, the audit now takes each founding key for its gateway's alone. If one was admitted again and revoked, it meets an expiry that it cannot explain, and only then asks for the file.

## The limit
| Option | Why, or why not |
|---|---|
| Judge the limit again at the capture | The payee's guarantee would depend on what the payer's key did later |
| **An open hold counts in every window** | Chosen. What a key pays in a window and what it has reserved then never add up to more than its limit |

An honest key with long holds has less room in later windows than it had.

## What is left
Whoever also has the clerk's key can close 32 windows, and gets a limit in each. We considered giving a new limit only once for each settlement. A house that closes hourly and settles daily would then have its honest keys declined, so that needs more thought.
A hold that was placed before its key had a limit is not counted, and lowering a limit ends no hold.
