# W1584: The Python client swallows a signal handler's `TimeoutError`

**How it showed.** A program bounded a call with an alarm whose handler raises `TimeoutError`, as is usual. The call went on, and returned a verdict.

**Found by** trying the fix of [W1301](w1301-a-forked-worker-gets-anothers-verdict.md), whose entry names this gap.

**Cause.** The client told a handler's exception from a failed attempt by its type, and a socket raises the same types.

**Fix.** It looks at the traceback instead. Python gives a handler the frame that it interrupts, so an exception is a handler's if it passed through a function that has its caller's frame as an argument. That holds for any type, and inside cattrs' groups.

| Rejected | Why |
|---|---|
| A `TimeoutError` before the attempt's time is up is a handler's | It mends one type, and guesses near the deadline |
| Whatever comes from outside the standard library is a handler's | gevent and tracing libraries wrap sockets, and their errors must be retried |
| Compare with the handlers that are installed | It misses a `partial`, and a handler that takes itself off |

**Limits.** A handler that deletes its arguments is not recognized. And the standard library itself drops an `OSError` during a connect, if the host has a further address that works.

**Tests.** `test_a_handlers_exception_is_not_taken_for_the_gateways_trouble` and `test_nor_is_one_that_the_parser_has_wrapped`.

**Open.** A handler that deletes its arguments is not recognized. `test_the_exception_of_a_handler_that_deletes_its_arguments_ends_the_call`, in `test_open_bugs_of_members.py` (*soak*), is expected to fail.
