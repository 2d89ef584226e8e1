# W88: A host that joins after an upgrade runs the replaced images, with no alarm

**How it showed.** A dead replica host was replaced from the founding copy of D. Each time that it had its turn, the seat's replica ran the images from before the upgrade, and `status` said that all was well.

**Found by** a tester of the fixes of W62 to W86, on real processes.

**Cause.** A host knows only the list that it was given. Its warden heard every host's list, and never compared them.

**Fix.** The warden raises `images_behind` for a host whose list has been older than another's for 10 s. The guide says to give a late host the newest `images`.
The host is still used: leaving it out on another agent's word would let one lying agent idle the seat.

A warden sees only its own seat. So `status` and the console raise the same alarm for a seat of which no host has a list that f+1 seats have.

**Tests.** `OldImages.*`, `Surveys.NameASeatThatLacksTheImages*`. Mutant `old-images-raise-no-alarm`.

**Cost.** None.
