# R360: A large first disk is never screened

**How it showed.** With 100 million accounts, on a machine whose host withheld cores, every seat began a rebuild while `keelhold up` was still starting. Payments then waited up to 1.7 s for a minute.

**Found by** the first timed run at that size.

**Cause.** That run's wardens' logs were not kept, so this comes from the code. A seat's first replica checks its prepared disk before it asks for a lease, and its agent killed any process that had none after 30 s.
The check built the state twice. That and the start took 15 to 22 s on a machine that was only busy. The limit never grew, so a slower machine would never have started.

**Fix.** A process on a prepared disk has 10 minutes. Every other still has 30 s. The check holds the state only once.

**Test.** `Agents.AllowLongerOnlyForScreeningAPreparedDisk`.
