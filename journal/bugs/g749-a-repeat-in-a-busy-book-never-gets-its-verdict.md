# G749: In a busy book, a repeated `transfer` never gets its verdict

**How it showed.** A `transfer` paid, but could not print. Its book then made 3 million more payments. On a healthy cluster each repeat said `unknown` after 10 s, and blamed the cluster. With a longer `--timeout` it took 55 s.

**Found by** a model testing the clients.

**Cause.** The command has one deadline for reading the book back to the key's date, and no try keeps its progress.

**Fix.** The timeout begins anew whenever whole pages have come within it. `pay-file` did that already, and both now use `BookPayer::repeat_while_reading_back`.

**Rejected.** Keeping the progress in key files: the command would need a directory that it can write, and would still say `unknown` several times.

**Cost.** Such a repeat takes longer than its `--timeout`.

**Test.** `LongBooks.AreWaitedForOnlyWhileTheirPagesKeepComing`. A test of real processes, with a long round trip in place of a long book, was not reliable on crowded cores.
