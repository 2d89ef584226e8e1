# C2105: A later `up` turns fresh hosts off

**How it showed.** After `up --fresh-hosts`, `down` and `up`, there was no recycler and no word of it. A host that was being replaced at `down` was gone for good. `--kill-first` was forgotten too.

**Found by** a model testing fresh hosts.

**Cause.** For an `optional<bool>`, CLI11 2.1.2 picks its counting overload, which stores 0 before it parses. So "not given" was false. The harness repeats its flags at each `up`, so no test saw it.

**Fix.** Both flags are set by a callback. They are the only ones of that type.

**Test.** `test_up_keeps_its_switches.py`.
