# R977: A host that can start nothing is not named

**How it showed.** A vault host's linker failed. Another host with the same store took every turn, and nothing said that the seat had no spare. Replica and door hosts were no different.

**Found by** a review, on real processes.

**Cause.** The warden wipes the bay of a failed start, and the agent's reason goes with it.

**Fix.** The warden remembers why a host's last start failed, and raises the new alarm `start_failing` until a process starts there or the agent restarts.

**Cost.** A warden that restarts forgets it until the host's next turn.

**Test.** `SeatAlarms.StartFailing`.
