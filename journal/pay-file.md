# Paying a file once

Topic: The ledger and its gateways

## The problem
A payroll clerk runs the file again: after a kill, on a colleague's machine, after sorting it, after fixing a declined row, or after a spreadsheet has saved it anew and turned `007` into `7`.
No row may be paid twice, yet two equal rows are two payments, and so is next month's identical file. The ledger offers one tool: it executes one call under each key.

## Where the keys come from
Only the last was built. The others were argued.

| Option | Fails |
|---|---|
| A local log of what was sent | On another machine |
| The file's hash, and the batch's number | On any change to the bytes. Next month's identical file pays nothing |
| A name, and the row's number | After sorting: a paid row lands on an unused number |
| A name, the row's contents, and a counter among equal rows | When a paid row's text or amount changes. It also takes a call for each row, and the ledger's ring of 2^18 calls is shared by all members |
| A name, the payee, and a counter | When a paid row's payee is corrected. Nothing can list what was paid but has left the file |
| **A name, and the batch's place in a chain** | Only one batch is in flight at a time |

A run reads batches 0, 1, ... until one is missing, pairs their payments with its rows, and sends unpaid rows under the next key. That key is a compare-and-swap: a rival run, or a dead run's last request,
either wins it or pays nothing. The loser reads the winner's batch and goes on. Since the chain lists all that was paid, a payment with no row is noticed, and stops the run. We cannot tell a changed row from a new one, so a person must.

Sending several batches at once would break this: batch 5 could execute while a rival takes key 4 with the same rows. The price is 1,000 rows for each round trip.

## Names that never expire
Ordinary keys last 30 days, and a file that is run again on day 32 must not pay again. So the command reads the book back to its start. That is too slow for a busy book of ten years, so a name may begin with a date.
Its keys are then UUIDv7s, which the payer never sends before their date. We rejected a separate `--date`, since a script would fill in today's.

The book is the member's first, not the acting gateway's: otherwise a run at a second gateway would find no chain.

## Reading the file
libcsv, in its strict mode. In the lax one, a stray quotation mark in a column of names would swallow the following rows unseen. The separator is whichever yields a header with our headings.

The ledger has no currency, so even `25.00` does not say how many minor units it is. One example (`--amount-format 1.234,56`) gives the decimals and both marks. With only a number of decimals, `1,234` would still be a guess for a currency that has three.

We saved one sample in 61 ways. 42 gave the expected result, and 18 were refused, each for a form of number, a stray row or missing contents. **One was misread:** a row of totals, in which the account numbers had been added up too, passed for a payment.
We had assumed that such a row has no account. It is now found by its label. At first we did not look at its sums, since that refuses the honest file that pays 100, 200 and 300 to accounts 1, 2 and 3. So a label in another language passed: see [W420](bugs/w420-a-row-of-totals-is-paid.md).

## Size
One run each, on four seats of a machine that was overloaded twice over, so only the proportions count.

| Rows | First run: s; CPU s; MB | Shuffled and run again |
|---|---|---|
| 100,000 | 1.1; 0.3; 40 | 3.3; 0.7; 54 |
| 1,000,000 | 11.8; 2.0; 200 | 46; 7.3; 308 |

We had expected reading back to be the cheaper half. Each batch took an ordered read and a page, one after another. With 16 at a time the last figure became 29 s.
The book is still read twice, once for its keys and once for the batches.
