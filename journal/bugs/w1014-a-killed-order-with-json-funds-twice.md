# W1014: An order with `--json` that is killed cannot be asked about

**How it showed.** `admin fund --json` was killed after it had sent its order. It had printed nothing, and the same command funded the account again.

**Found by** a model testing the clients, on real processes.

**Cause.** The line that names the order's serial and reference is for a person, and `--json` drops those. Only an order that is signed and sent at once was affected: a motion's file is its own record.

**Fix.** With `--json`, such an order writes that line to standard error first.

**Cost.** One line on standard error, also when the command succeeds.

**Test.** `test_an_order_with_json_says_how_to_ask_again_before_it_is_sent`.
