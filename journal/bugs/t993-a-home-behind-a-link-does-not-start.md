# T993: A home that was moved behind a link does not start

**How it showed.** A warden's or host's home was moved to another disk, with a link in its place. The warden or agent said that it could not open a genesis file, two folders above the link's target.

**Found by** a model running the operator's pages.

**Cause.** Configurations say `../../genesis`, and the kernel follows `..` from a link's target. The images and the store were sought there too.

**Fix.** If the genesis file is not there, and is where the path leads by name, all of that configuration's paths are taken by name. The witness is given the path that its agent was given.

**Rejected.** Always going by name, which breaks a link from elsewhere to a home that has not moved. Deciding for each path, since a store may not exist yet, and a new one would be made in the wrong place.

**Test.** In the soak, `test_services_that_are_not_root_run_on_volumes_and_behind_links`.

**Cost.** None. A configuration that worked means what it did.
