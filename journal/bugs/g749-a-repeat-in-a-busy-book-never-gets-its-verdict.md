# G749: In a busy book, a repeated `transfer` never gets its verdict

**Open.** No fix has been built.

**How it showed.** A `transfer` paid, but could not print. Its book then made 3 million more payments. On a healthy cluster each repeat said `unknown` after 10 s, and blamed the cluster. With a longer `--timeout` it took 55 s.

**Found by** a model testing the clients.

**Cause.** The command has one deadline for reading the book back to the key's date, and no try keeps its progress.

**The fix to try.** Go on while whole pages keep coming, as `pay-file` and `statement` do.

**Test.** None that is reliable. One put a round trip of 100 ms in place of a long book. After 60,000 later payments the repeat mostly succeeded. After 200,000 it said `unknown`, but on crowded cores so did a repeat in a short book, just after the delay began.
