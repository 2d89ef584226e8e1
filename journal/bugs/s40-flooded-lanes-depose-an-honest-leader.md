# S40: Hostile doors that flood the lanes can depose an honest leader

**How it showed.** In two sieges of four seats, the attacker held one seat and the doors of others. It flooded three or four lanes, and starved the leading seat of its own lane. An honest leader fell 0.5 s and 1.1 s after the flood began, on a sound network.
The simulator stops there, so what followed was not seen. It breaks [the promise](../../docs/promises.md) that no honest leader is deposed.

**Found by** the simulator, with seeds 20389 and 21706. Seed 26578 shows the same with seven seats. That is three of the last 12,000 seeds.

**Cause.** Not established. Both runs have the same tactics, so it may be that the starved leader cannot order in time what the others have certified.

**Open.** No fix was tried. `make soak` fails on those seeds.

**Tests.** `known_bug_S40`, in `tests/sim/CMakeLists.txt`, replays the second seed, and passes only if it fails in this way.

**Cost.** None, since nothing was changed.
