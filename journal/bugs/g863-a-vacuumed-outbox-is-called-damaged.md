# G863: An outbox that SQLite's own tools rewrote is called damaged

**How it showed.** At 2f7ca2cf, a gateway refused an intact outbox after `VACUUM INTO`, `ANALYZE` or a dump, and advised retiring its number.

**Found by** a model testing the clients, on real processes.

**Cause.** It compared the schema as one text. Those tools reorder it, or add a table.

**Fix.** That check went with the outbox. The reader of old outboxes goes by the rows' checksums and totals alone. We gave it all three copies, and changed nothing.

**Cost.** None.

**Test.** `test_a_rewritten_outbox.py`.
