# R743: A flood of a witness raises no alarm

**Open.** No fix has been built.

**How it showed.** A stranger opened 38,000 connections to a witness in 20 s. No alarm or log line named it. The same flood of the agent beside it is named in seconds.

**Found by** a model testing the guards.

**Cause.** The witness's listener counts the flood, but `WitnessReport` has no field for it.

**The fix to try.** Add `flooded_from` to that report, and raise the alarm in `Pool`.

**Test.** `test_a_flood_of_a_witness_is_named`, in the soak, is expected to fail.
