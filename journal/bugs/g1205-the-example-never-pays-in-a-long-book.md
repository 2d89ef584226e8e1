# G1205: The C++ example never pays in a long book

**How it showed.** With 3.5 million recent ids in the book, each run ended as unknown after 30 s.

**Found by** a model testing the clients, on real processes.

**Cause.** One deadline covered reading the book back, and each run begins that again.

**Fix.** It waits for as long as pages keep coming, as the commands do.

**Cost.** None.

**Test.** `long_book_test.cpp` holds the call that it now uses. The first script passes, but its one run paid after 29 s, so it proves little.
