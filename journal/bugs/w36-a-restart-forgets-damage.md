# W36: A restart makes a damaged outbox pay again, which spoils the good copy

**How it showed.** A retry met a flipped bit in its stored key, and the gateway refused payments. After a restart it was healthy, and paid a new key. The intact copy was then behind the ledger,
so the number had to be retired. Nothing was paid twice.

**Found by** a tester of the clients, on real processes.

**Cause.** Opening does not read the keys, and the damage that a later read had found was remembered only in memory.

**Fix.** Damage is noted in an empty file, `outbox-N.sqlite.damaged`, before it is reported. While that is there, opening checks every page, key and origin. If all are intact, it removes
the note. A note that refused payments by itself would be simpler, but one wrong read would then cost a member its number. If the note cannot be written, the error says not to start that outbox again.

**Tests.** `OutboxFaults.ARestartDoesNotForgetDamageAndSoSpoilTheGoodCopy`. Mutant `outbox-damage-forgotten`.

**Cost.** A start after damage reads the whole outbox, which we did not time on a large one. Such a gateway sends nothing that still waited, and answers no retry from its undamaged keys, as it did after a restart before.
