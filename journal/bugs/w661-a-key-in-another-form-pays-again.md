# W661: A key that is retried in another form pays again

**How it showed.** `Idempotency-Key: invoice-1` and then `"invoice-1"` made two payments. By reading, so did a UUID in the other case.

**Found by** a model testing the clients, on real processes.

**Cause.** [W37](w37-a-key-in-quotes-is-another-key.md) made a key its bytes, since taking the marks off had called a second payment settled. Either reading is wrong for somebody.

**Fix.** The second form is refused, with a 400 that says to repeat the first. A digest has 12 bytes from the bare key and 4 from the form. The ring, the cache and the audit compare the 12,
and the payer compares all 16 with the call that it finds. An old outbox is asked for each usual form. A bare key's digest has not changed.

**Rejected.** Looking the other form up at the gateway: two forms that race at two gateways would both pay. Cancelling the other form first: an entry more for each key, and its `discarded` invites a new key.
The 422 `idempotency-key-reused`: the guide answers that with a new key.

**Cost.** A member cannot use both forms for two payments. Two keys of one book collide with a chance of 2^-96, and the later is then refused. An upgraded book makes up to three more look-ups in its outbox for a key.

**Tests.** `KeyForms.*`, `test_a_key_in_a_second_form_is_refused`. Mutant `key-forms-race`.
