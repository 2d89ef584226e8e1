# R975: Slow witnesses are said to have lost the votes

**How it showed.** After a power cut, two of each replica's four witnesses took 12 s to answer. `witness_down` said that too few still had the votes, and advised `confirm-disks` or `recover`. Nothing was lost.

**Found by** a model testing the alarms.

**Cause.** A replica says so after 5 s, once any two witnesses have answered.

**Fix.** The warden holds that advice back while a witness has not answered whose host still reports. `witness_down` names that witness instead.

**Cost.** A witness that stays out of reach on a running host hides the advice until it is mended or its host is stopped. `confirm-disks` works all the same.

**Test.** `MisleadingAlarms.WitnessesThatAreSlowToAnswerAreNotSaidToHaveLostTheVotes`.
