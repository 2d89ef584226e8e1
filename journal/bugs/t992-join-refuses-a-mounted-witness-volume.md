# T992: `join` refuses the volume that the guide asks for

**How it showed.** The guide says to mount a vault host's `witness/` from another disk. If that was done first, `join` said that it "is in the way". If it was done afterwards, it hid the first copy that `join` had written.

**Found by** a model testing deployments, by reading.

**Cause.** A machine must hold nothing but its keys, and an empty folder counted as something.

**Fix.** Folders in a home are accepted. Files and links in them are still refused. The guide says when to mount.

It now also says what the units keep read-only or hidden, and that a `store` elsewhere needs `ReadWritePaths=`. A model testing the operator's pages saw such a store fail under the real unit.
The page on S3 gives the bucket's file to the agent's user: as root had made it, no unit could read it.

**Tests.** `Joining.TakesVolumesThatAreMountedAndEmpty`; in the soak, `test_services_that_are_not_root_run_on_volumes_and_behind_links`.

**Cost.** None.
