# W2512: One hostile door makes a credit look like the member's own call

**How it showed.** A door opened the payer's side of an entry in the payee's statement. The gateway took it, and the line had the payer's book and id. Amounts stayed right.

**Found by** a model reviewing the code, with a unit test.

**Cause.** Statements checked only that the member's own side was open. Pages of the feed also checked that no other was.

**Fix.** Both use `is_open_to`.

**Cost.** None.

**Tests.** `OpenedSides.*`. Mutant `statement-takes-anothers-side`.
