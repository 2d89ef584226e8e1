# Paying a NACHA file once

Topic: The ledger and its gateways

## The problem
A credit union's payrolls are NACHA files. One must pay once, through kills and rival runs, and a million entries must take under a minute. Its entries also have three exits, the ledger, the ACH operator and a return to the originator, and none may take two.

## Keys
Only the last option was built. The others were argued.

| Option | Fails |
|---|---|
| [The CSV payroll's chain](pay-file.md), with one batch in flight | A sealed payment has about 290 bytes, so a command holds 210. A million take 4,700 round trips: 11 minutes at 137 ms between sites |
| A key for each batch and trace number | A million calls turn the ledger's ring of 2^18 four times, for every member. A file that is renumbered pays again |
| A key for each fixed part, with the file's hash in the key | A corrected file pays all its unchanged entries again |
| A key for each fixed part, with no hash | A run is killed after part 5 and before part 0. A line is inserted, and an entry of part 5 is now also in another |
| **A key for each part, a fingerprint in each operation, and part 0 first** | One more round trip |

The chain lets a clerk sort and edit a CSV file between runs. Nobody does that to a NACHA file, whose controls would break, so we could give it up and send 128 parts at once. [The model](../spec/nacha.py) fails without either rule.

The fingerprint first covered all fields. But a seat sees it, and could find the one account number of a short file by trying them. So it covers only what seats see anyway, and a repeated run compares the accounts by opening the envelopes.

## The rest, and declines
We meant to work out the rest from the listings at each run. A bank that joins between two runs would then be paid twice: by the operator, and by the ledger. Sending strangers' entries for the ledger to decline would fix that, and show their amounts to every seat.
So a part's call decides: what it lacks is the rest. A part with nothing to pay sends a transfer of 0, since a cancellation has no field for the fingerprint. We expected the model to show a paid rest without that marker. It first showed two files paid under one name.

A CSV row that was declined is tried again. Here the decline has gone back to the originator, who may pay it anew, so it is final. To keep a short account from declining half a payroll, the run checks funds, cap and limit first.
It reads the balance before the parts: in the other order, a rival's payments are both missing from the balance and still owed.

## What goes into the envelope
The identification number is often a tax number, and an addenda record for child support has a name. Both are sealed, as a fifth text that earlier envelopes read as empty. The price is that the feed's JSON lacks them.

## Finding a return's original
| Option | |
|---|---|
| Give each exported entry a new trace number, made of its place in the feed | No search, but the two banks would know one payment by different numbers |
| The member's index | Returns would need a gateway that keeps one |
| **Keep the trace number, and read the feed backwards** | Most returns come within two days. One with no original reads 30 |

Equal payments recur: the same trace number, account and amount, every week. Taking the newest one that has not been returned would let a return that is sent twice take last week's. So the search keeps to one day.

## HTTP
The service's books forget keys after 31 days, and its one thread serves every payment. So a file gets a thread and a gateway of its own, and runs the command's code. That costs a few handshakes.

## The format
We guessed that an effective date is valid or blank. A public sample has `16` and four spaces there, and ACH operators settle such a batch at once. Only six digits that are no date are refused now.
Of 23 saved forms of one file, 18 gave the same result. One with combining accents was refused, and is now read. The others were empty, or had control characters or too long a line.

## Size
`bench/files.py`, one run, from one compilation. **All four seats and the command shared two cores,** on a machine whose load was 50 to 80, so the waits are those of the seats' processor time.

| | Wait, s | The command's CPU, s | Its memory, MB |
|---|---|---|---|
| A million entries | 86 | 8.1 | 345 |
| The same again | 82 | 10.4 | 345 |
| Exporting 859,000 of them | 68 | 7.8 | 438 |

With 100,000 entries the seats took 11.5 s of CPU in all, and the command 0.9. So a million in 60 s needs about 2.1 cores, and the command's one thread bounds it at about 8 s. Neither was measured on a quiet machine.
