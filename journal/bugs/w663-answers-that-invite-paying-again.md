# W663: Commands say "nothing moved" of a payment that was made

**How it showed.** A payment was held, released and paid under a new id. `receipt fetch` refused the id that it was told, and for its number gave a proof that read "Nothing moved, or ever will".
By reading, `transfer --id` called it `void`. And a repeated `transfer` called its noted key `discarded`, though somebody had paid under it with another remittance.

**Found by** two models testing the clients, on real processes.

**Cause.** Each answer was true of a number, or of exact contents, and was worded as if about the payment. HTTP had the right rule, and the commands had their own.

**Fix.** `is_verdict_on` says once, for both commands, whether an entry decides the payment of that name. A void id, another payment's entry and an old discard do not. The outcome is then `unknown`, and there is no receipt by id.
`receipt fetch` takes an id with a dash. A void entry's words say that its payments may have been made under other ids. A key with other contents is `id_conflict`, and "may have paid".

**Rejected.** Following releases in the commands too. That needs the outbox and the rules of old keys a second time, and the message leads to the HTTP gateway, which has both.

**Cost.** `transfer --id` says `unknown` of a void id even where nothing was ever paid.

**Tests.** `test_a_payment_that_the_old_release_released_is_neither_denied_nor_repeated`, `test_an_id_that_paid_other_contents_is_not_called_discarded`.
