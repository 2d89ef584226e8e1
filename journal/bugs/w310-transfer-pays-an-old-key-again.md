# W310: `transfer` pays a key again after 31 days

**How it showed.** A key was paid, and repeated 32 days later by a payer with the options of `keelhold transfer`. It was paid again. For a user, that is a run that got no answer,
and an equal one in the next month: the second pays, says that nothing new was sent, and invites a third. No release had the bug.

**Found by** somebody who had not written the command, on asking what removes an old note.

**Cause.** A note in `gateways/untold-*` has no expiry, and `--id` promises never to pay twice. But the payer forgot every key after 31 days, as the HTTP gateway may.

**Fix.** All keys of `transfer` are dated, so it reads the book back to the key's date, however old. Refusing an old key would also have been safe, but would have left its verdict untold.

**Tests.** `LateRetries.AKeyThatNeverExpiresIsSoughtBackToItsDateAndNoFurther`, which drives the payer and not the command. Mutant `payer-expires-every-key`.

**Cost.** An old key in a busy book needs memory for every key since, and a longer `--timeout`. Until the reading ends, the outcome is `unknown`.
