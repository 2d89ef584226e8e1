# Trying the last fixes of 0.4.0
Topic: Checking and measuring

A model that wrote none of them tried the last fixes on real processes for twenty minutes: four seats, on four cores that were shared and overloaded. It changed no code.

## Found
Two NACHA returns went to the wrong member. Each needs two payments that are equal in trace number, amount and account, and each paid back a member that had made such a payment.

| What happened | Cause |
|---|---|
| Member 2 paid a file whose trace numbers begin with another bank's number. A return to that bank went to the rest. Once member 1 had changed its name, such a return was paid to member 2, whose number never changed | New with the search for a former routing number. It trusts `changed_at`, which is the last change of any listing |
| A routing number passed from member 0 to member 2, and each paid an equal entry under it. The return with member 0's company identification was paid to member 2, and member 2's own was then declined | Payments under a former number count only if the number's present holder has none, so their marks are not compared |

These lose nothing:
- A gateway whose key lacks `pay` may answer 403 for a key that has just paid at its sibling. That attempt did do nothing, and a retry a second later got the verdict.
- Both clients repeat the first 202, get the 403, and return `unknown`, which is true. But its `detail` is the 403's, and ends with "This attempt did nothing".
- For disks that lack the delegation, `recover` says of every seat that its log "is missing", though the logs are only old.
- A NACHA file that counts bytes, has no line ends and has lost its last spaces is refused if it has an accent. So is one that counts characters and has a combining accent. The message names a column, not the cause.

## Tests that depend on time
- `test_rights_of_keys_and_tokens` expected a 202 for the first payment after a narrowing. An idle gateway reads its rights again 15 to 30 seconds after its last answer, and then rightly says 403: it did so after a pause of 31 seconds. One slow `admit-gateway` would be enough.
- The test of the version 3 fixture repeats idempotency keys of 10 January 2027, which last 31 days. It should fail from 10 February on. That was read, not run.

That test passed 12 times in 12, and the other new or changed tests of rights, admissions and returns passed 8 times in 8.

## What held
| Tried | Result |
|---|---|
| Eight callers, two gateways with one book, 34 changes of rights and a restart. 1,699 keys, each sent up to three times | 1,031 paid, none twice. None of the 608 that got only 403s paid. No request was refused while its gateway had the right |
| `transfer`, `pay`, `pay-file` with CSV and NACHA, and NACHA over HTTP: twice without the right, then with it | Each paid once |
| A key that got a 202 or `unknown`, cancelled under another gateway's key | `discarded`, also once the right had come |
| A batch of 1,000 after a refusal, and an unlisted member | The batch paid once it had the right. The member got a 422, and its key stayed unused |
| `recover` with the delegation on the disks: stopped, killed, three seats, one old seat, and after an earlier recovery | Complete |
| `recover` with an earlier delegation on the disks, or none | Not Complete. After the first, positions and ids leapt, and the latest officers were in force |
| Returns after a routing number had passed on, when only its former holder had paid | Paid to that member, once |
| 120 NACHA files with few or no line ends, in UTF-8 or Latin-1, with byte order marks and end-of-file bytes | 101 paid the right sum, and were `already_paid` when given line ends. 19 were refused whole, as above |
| The advice of `admit-gateway --rights`, for a new gateway, a change of rights and a revoked gateway | Repeating as advised did nothing twice |
| Each seat's doors, replica or both, paused in turn under 100 requests a second | All 4,725 requests were answered, and agreed with the journal |

## A wrong guess
The first try of `recover` put old disks back, but left a newer replica's disk in place. `recover` rightly refused to choose.

## Not tried
A real door that keeps a refused call until the right comes: only the unit tests have one. A change of rights during a run of `pay-file`. Gateways of the last release. The wait that a door tells was not measured.
