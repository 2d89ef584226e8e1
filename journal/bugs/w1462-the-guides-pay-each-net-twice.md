# W1462: The guides pay each net twice

**How it showed.** One member paid another 4,000. A house that followed the guides left them at -8,000 and +8,000 at the central bank.

**Cause.** The guides mixed two models. The worked day funded an account by a wire, and `defund` said to pay the money out, as if the house held the cash. Yet the window's nets were paid between the members as well. The ledger's sums were right.

**Fix.** [One model](../../docs/operator/clearing.md#where-the-money-is): the house holds no cash, funding is room to pay, the cap limits the risk, and only nets move.
We chose it over a prefunded house because caps and settlements mean nothing there. The page says what a prefunded house must leave out.

**Test.** `test_the_guides_move_cash_only_for_nets`. The ledger cannot see cash, so only the text can be held.
