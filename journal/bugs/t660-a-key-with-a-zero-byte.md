# T660: An operator is told to save a key as UTF-8

**How it showed.** `test_bad_motions_and_keys_say_what_to_change` failed in 3 of 16 runs. It gives a random key in place of a motion, and expects "not a motion".

**Found by** CI. A model reviewing the tests found the cause.

**Cause.** A key is 32 raw bytes, so 12% of keys have a zero. `as_text` took any zero for UTF-16, and its error replaced the one that the test expects.
A later change put "is not a motion" in front, which quieted the test. The advice remained, and an operator who followed it would destroy the key.

**Fix.** `as_text` speaks of UTF-16 only if most of the even bytes, or of the odd ones, are zero, and few of the others. Anything else "may be a key or another binary file". That covers receipts, tokens and plans too.

**Rejected.** Going by the byte order mark: some tools write none, and one key in 32,768 begins with one.

**Cost.** UTF-16 that is mostly not ASCII is refused without that hint.

**Tests.** `BinaryAsText.*` and `test_a_key_with_a_zero_byte.py`, which force the zero. The old test is unchanged.
