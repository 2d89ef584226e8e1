# W2452: A cent under a former key fails every export

**How it showed.** A member lost its envelope key and listed a new one. Another paid it a cent under the former key in each window, and none could be exported.

**Found by** a model testing the fixes of files.

**Cause.** The ledger takes the former key with no end, and since W2409 a missing key fails the export.

**Fix.** A payment for a key that was replaced before its window began is left out. From version 4 on that holds even if the gateway has the key, so that every gateway writes the same file. We chose the window, and not the moment of the change, since honest gateways seal for the former key for some seconds.

**Cost.** An honest payment is left out if the window closes in those seconds. A window from before a change of key reads the feed back to its listing. A window of version 3 keeps what opens, as it did in 0.4.0, so there a gateway with the key and one without may differ. A lost key still fails a window in which the member was listed anew, or in which a payment that it sealed with that key is returned. A key that is listed a second time counts as never replaced.

**Test.** `test_a_former_key.py`.

**Open.** A window in which the member was listed anew still needs the lost key, so that the window of an ordinary change of key need not read the whole feed back. `test_it_does_not_fail_a_window_in_which_the_member_is_renamed` (*soak*) is expected to fail.

A model that tried this fix listed the replaced key again, and a closed window's file gained the payment that had been left out. Today's key is now a shortcut only if no listing has changed since the window's end, or the member has never had another. Otherwise the export reads the feed back to the member's listing.
