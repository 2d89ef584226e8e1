# W1942: Without the envelope key, a NACHA return goes to the rest

**How it showed.** A file of returns was paid on a machine that lacked the member's envelope key. Its return went to `--rest`, and the command exited with 0. It stayed there when the key was back, since a part is decided for good.

**Cause.** The search passed over a payment whose envelope did not open, so the return seemed to have no original.

**Fix.** If a return has no original, and such a payment has its trace number, payer and amount, the run pays nothing and names the position.

**Rejected.** Taking that payment as the original: batches repeat trace numbers, so it may be another customer's. Demanding the present key would miss a payment under an earlier one.

**Test.** `test_a_return_waits_for_the_envelope_key_of_its_payment`.
