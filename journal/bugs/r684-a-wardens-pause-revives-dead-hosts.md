# R684: A warden's pause revives dead hosts

**How it showed.** For 3 s after a pause of over 1 s, a warden reported a dead seat as voting, and ended its alarms. A successor that started then was given two long-dead hosts as witnesses, and could not resume after a power cut.

**Found by** two models, testing the core and a real deployment.

**Cause.** On waking, the warden marked every host as just heard, so reports of any age counted. An agent did the same for a hung process. It made no allowance at all for its witness, which it could kill after a pause of 15 s.

**Fix.** One rule, in `OwnPauses`: a pause is taken out of each wait, so whoever was silent before it is as silent after. The warden, the agent and a replica's witnesses use it.
A host can also die just before it is chosen. So a successor is seated only once all but one of its witnesses have answered it, and is given up if two stay out of reach for 5 s.

**Rejected.** Starting the wait afresh for hosts that were not yet silent: pauses less than 3 s apart would keep a dead host alive for ever.

**Cost.** A rebuild that begins as two hosts die takes about 5 s longer.

**Tests.** `WitnessHosts.AWardensPauseRevivesNoDeadHostAndBuriesNoLiveOne` and `NoSuccessorIsSeatedWithTwoThatHaveJustDied`, and `Agents.CountTheirOwnPause*`. Mutants `own-pause-revives-the-silent` and `successor-seated-without-two-witnesses`.
