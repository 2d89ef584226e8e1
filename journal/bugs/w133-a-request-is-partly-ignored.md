# W133: A part of a request is ignored, or a date is taken for a position

**How it showed.** `POST /v1/transfers?dry_run=true` paid. `balance?at=0` gave today's balance. `audit --from 20270108 --to 20270109` reported a day on which nothing moved.

**Cause.** Only statements and look-ups read the query. `audit` took any digits for a position, even one that the journal did not have.

**Fix.** Each route lists its parameters, and `check_understood` runs before every handler. It also refuses an empty or repeated parameter, an unknown `Keelhold-` header, `If-Match` and a method override on a POST, and a body on a GET. Other headers are ignored, since proxies add many.

`audit` refuses a `--from` past the journal's end. That alone would not do, because a journal of 20 million entries has the position 20270108. So eight digits that spell a date from 2000 to next year are refused as ambiguous, and `+20270108` is the position.

**Tests.** `test_misread_input.py`. Mutant `gateway-ignores-a-parameter`.

**Cost.** A script that settles by positions must write a `+` before some 10,000 of them, or simply before all.
