# W28: Half a key passes for the whole

**How it showed.** A gateway was admitted with a key that was mistyped in its second half. The corrected order, with the same serial, was reported as done, and every door refused the right key.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** An admission's entry held only the first 16 bytes of the key, and `admin submit` compared those.

**Fix.** The entry holds the whole key, in fields that it did not use. So `recover` no longer asks a survivor for the rest, and a recovery from vaults alone keeps admitted gateways' keys.

**Tests.** `test_an_admission_of_nearly_the_same_key_is_not_reported_as_done`.

**Cost.** An admission's entry has other contents, and the same size.
