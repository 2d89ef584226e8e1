# W40: `admin submit --json` omits that seats did not confirm a list

**How it showed.** The text said "Only 0 of 4 seats confirmed that", and the JSON looked like a full success.

**Found by** a tester of the operator's tools, by reading the code. It was then reproduced on real processes.

**Cause.** The count was only printed.

**Fix.** The JSON has `seats_confirmed` and `seats_unconfirmed`.

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** None.
