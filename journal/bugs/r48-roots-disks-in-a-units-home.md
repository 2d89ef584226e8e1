# R48: Root writes first disks that the unit cannot use

**How it showed.** A host's home belonged to another user, as it does once its unit has been started too early. Root's `provision` reported success, and left `disks` and its files to root, unreadable for the agent. `join` writes them in the same way.

**Found by** the developer, while fixing T4. A review reproduced it with a second user, and not under systemd.

**Cause.** systemd hands a state directory to the unit's user only if the directory itself has another owner.

**Fix.** Root's `join` and `provision` refuse such a home, and say to give it back to root. The unit's next start then hands over all of it.

**Tests.** `test_operators_tools_mislead.py`, and the mutant `root-provisions-a-units-home`.

**Cost.** None.
