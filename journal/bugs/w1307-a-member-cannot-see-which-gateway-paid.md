# W1307: A member cannot see which gateway paid

**How it showed.** Gateways 0 and 4 each paid, and both events said `"gateway": 0`. After a theft the guide sends a member to its feed, which could not tell the thief's payments from its own.

**Found by** following the guide as a member.

**Cause.** `gateway` is the book. The entry has always had its signer, but only the house's export showed it.

**Fix.** An event of the member's own call has `signer`. The counterparty cannot see it, since that side is sealed.

**Tests.** `Events.ThePayeesCaptureNamesEachMemberOnItsOwnSide`, and `test_no_command_guesses_a_keys_book`.
