# T781: The rebuild watch compares a process with its successor's successor

**How it showed.** `test_data_races.py` failed because vaults 1 and 3 had one host, as they should with two hosts.

**Found by** a model reviewing the tests that fail by chance.

**Cause.** `RebuildWatch` polls `status`, and took any two incarnations that it saw in a row for neighbours. Incarnation 2 had come and gone between two looks.

**Fix.** It reads from the warden's log which incarnations took over in between, and checks every neighbouring pair. Successors that failed are left out. One that both followed a crash and crashed unseen is still missed, since no line says that it served.

**Rejected.** Skipping the check where numbers have a gap. A failed successor leaves one too, and doors share their numbers, so that would have hidden [R780](r780-a-door-is-rebuilt-on-its-own-host.md).

**Test.** `test_rebuild_watch.py`. A second model read the change, and found it as strict.
