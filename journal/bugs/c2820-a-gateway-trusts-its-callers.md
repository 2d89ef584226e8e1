# C2820: A gateway trusts its callers too far

**How it shows.** A gateway on loopback needs no token, so any user of its machine can spend the member's money. A token that may only answer offers can cancel a key that it guesses, and so use up another caller's payment.

**Found by** a model that listed the known faults. The manual had stated both as limits.

**Cause.** Loopback is taken for one user. All of a gateway's callers share their book's keys.

**Proposed rule.** Make a token at the first start, in a file that only the gateway's user can read. Let a token cancel only the kinds of call that it may make.

**Open: not tried yet.**

**Tests.** `test_a_default_gateway_pays_for_no_stranger_on_its_machine` and `test_a_token_that_cannot_pay_uses_up_no_other_callers_key`, in `test_open_bugs_of_members.py` (*soak*), are expected to fail.
