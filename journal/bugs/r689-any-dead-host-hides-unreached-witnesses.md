# R689: Any dead host ends the alarm for unreached witnesses

**How it showed.** A replica could not reach two of its witnesses, and `witness_down` said so. Then a spare host died that was none of them, and the alarm ended.

**Found by** a model testing a real deployment.

**Cause.** The warden had only a count, and took any dead host of the seat for its explanation.

**Fix.** Since [R687](r687-rebuilds-choose-the-same-unreachable-witnesses.md) it knows which are unreached. The alarm names each whose agent says that it serves. Comparing the counts was rejected, since that names no host.

**Tests.** `WitnessHosts.ADeadSpareDoesNotEndTheAlarmThatNamesAnUnreachedOne`.
