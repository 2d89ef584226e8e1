# S200: A door opens before it hears that the replicas are full

**How it showed.** A door lost all its links while the replicas refused transfers for want of room. It linked again, and took one transfer.

**Found by** `FullVaults.ANewDoorHearsOfItBeforeItOpens`, once the switch to stores had shifted the simulator's random delays. Until then it had passed by luck.

**Cause.** A full replica says so in its first message on a link, since what follows lets a new door open. But a door that had been open before
still had its registry and a header. It opened as soon as 2f+1 links were up, before any of them had carried a message.

**Fix.** A closed door counts a link only once the replica has sent something on it.

**Tests.** That scenario, and the mutant `door-opens-before-it-hears`.

**Cost.** A door that has lost its links opens one message later.
