# R743: A flood of a witness raises no alarm

**How it showed.** A stranger opened 38,000 connections to a witness in 20 s. No alarm or log line named it. The same flood of the agent beside it is named in seconds.

**Found by** a model testing the guards.

**Cause.** The witness's listener counts the flood, but `WitnessReport` has no field for it.

**Fix.** The witness tells its agent, which reports it as a flood of the host. The two are one program, so no message between releases changes.

**Cost.** The alarm names the host, and not which of the two ports.

**Test.** `test_a_flood_of_a_host_is_named[witness]`, in the soak.
