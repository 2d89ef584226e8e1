# R688: A witness keeps a wrong time after its clock is mended

**How it showed.** A host's clock jumped an hour ahead and was put right while its agent was paused. The witness refused every lease as ended from then on, and reported no trouble.

**Found by** a model testing the guards.

**Cause.** No process lets its time go back, so each must end when the clock is set back. The witness relied on its agent to notice, and no rebuild replaces a witness.

**Fix.** It checks for itself, four times a second, and its agent starts another. That costs one reading of the clock.

**Tests.** `test_a_witness_ends_when_the_clock_is_set_back`.
