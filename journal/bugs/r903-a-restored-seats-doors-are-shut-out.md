# R903: A restored seat's doors are shut out

**How it showed.** One seat came back from a snapshot that was ten rebuilds old. Its replica voted in 3 s, but no door served. The warden gave one up every 15 s.

**Found by** a model testing the core on a real deployment.

**Cause.** A replica refuses a door whose incarnation is below one that it has known in that slot, since that is how a stolen lease looks. The restored warden learned its replicas' count from the roster, but nothing tells it of its doors.

**Fix.** When a door runs and does not serve, the count of doors leaps to 32 for each replica that the term has had. A seat has at most 16 doors, so that outranks what the snapshot lacks. A restore also rebuilds the replica, so a second one leaps further.

| Rival | Why not |
|---|---|
| Replicas forget a lease when it ends | That takes up to 20 minutes |
| Replicas tell the warden what they have known | A new message, and a hostile seat could use up the term's numbers |
| Numbering doors by the clock | A clock that was wrong once would shut them out for good |

**Test.** `RestoredDoors.SoonOutrankThoseThatTheSnapshotLacks`.

**Cost.** The first door after a restore still fails, which takes 15 s. Doors that crashed hundreds of times since the snapshot can outrun the leap; the other seats' next rebuilds then end it, as before.
