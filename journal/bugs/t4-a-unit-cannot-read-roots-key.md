# T4: A unit cannot read a key that root makes after its first run

**How it showed.** In a warden's or a host's home that another user owned, root made a key, as the guides say for a new agent's key or a new warden. That user could not read it.

**Found by** a review of the guides. It was reproduced with a second user, and not under systemd.

**Cause.** A key is readable only by its owner, and systemd hands a state directory to the unit's user only if the directory itself has another owner.

**Fix.** A key that root makes in `wardens/NAME` or `hosts/NAME` is given to that directory's owner. No other directory's owner gets a key.

Disks are not handed over: root's `join` and `provision` [refuse such a home](r48-roots-disks-in-a-units-home.md).

**Tests.** `test_operators_tools_mislead.py`.

**Cost.** None.
