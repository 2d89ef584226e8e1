# W134: A mistyped number makes a member, and one key is admitted for two

**How it showed.** `open-accounts --institution 400`, for 4, opened an account that took payments which nobody could spend. `admit-gateway` took one public key for gateways of two members, so its holder could spend the money of both.

**Cause.** Format 1 has no list of members. An institution exists once an order names it, and the ledger does not compare keys.

**Fix.** The commands refuse both, since old blocks must execute as they did. They read the entries of all earlier orders, when proposing and again just before sending. The second check cannot be overtaken: another order would take this one's serial. A new member needs `--new-member`, which is refused for one that exists. A key is refused if it was ever another member's, or is an operator's, the clerk's or a machine's.

**Tests.** `test_a_slip_makes_no_member_and_shares_no_key`. Mutants `order-for-an-unknown-member`, `key-of-another-member` and `key-of-a-first-gateway`.

**Cost.** An admission, or an opening for a member that the genesis file lacks, reads the journal back to the operators' first order. That grows with the journal, and was not measured on a long one. Revoking reads nothing. The check belongs in the ledger, and should be deleted here once a ledger with a list of members is in service.

**With format 2** the ledger lists its members, so `admin add-member` replaced the flag, and one ordered read replaced the search for a member. The ledger still compares no keys, so an admission still reads back to the first order.
