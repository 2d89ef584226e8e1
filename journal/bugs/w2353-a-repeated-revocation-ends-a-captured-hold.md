# W2353: A lost capture cannot be repeated, if its payer's key is revoked again

**How it shows.** At version 4, a hold is captured, and the payer's key is revoked afterwards. A restore loses both. The operators repeat the revocation before the opening, as they must, and it ends the hold. The payee's retry is declined with `no_open_hold`. It is of a kind with W2802.

**Found by** a model testing the fixes of recovery.

**Cause.** A revocation makes its key's holds due at its own time, which is where a closed ledger's time stands (`ledger/ledger_state_apply.cpp`).

**Proposed rule.** None repeats the capture: the ledger cannot tell a lost capture from a thief's new one, and ending a thief's holds is right. The revocation could list the holds that it ends.

**Open: not tried yet.** The guide said that no hold ends while the ledger is closed. It now says that these do, and that the payer must pay such a capture by a new transfer.

**Test.** `test_a_lost_capture_can_be_repeated_though_its_payers_key_is_revoked_again`, in `test_open_bugs_of_recovery.py` (*soak*), is expected to fail.
