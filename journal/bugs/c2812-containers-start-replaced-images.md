# C2812: Containers go on starting images that were replaced

**How it shows.** An upgrade puts the new `images` in place by a rename, which plain agents follow. Each idle container keeps the old list until it has been used, which takes up to three periods. So variants run that are no longer approved. `images_behind` comes late, and says to copy what is already there.

**Found by** a model testing fresh hosts.

**Cause.** `keelhold-container` binds the folder when the container starts. It binds `warden-list` in the same way.

**Proposed rule.** End the container when a bound path leads elsewhere, as the agent does for its home.

**Open: not tried yet.**

**Test.** `test_a_container_follows_images_that_are_put_in_place_by_a_rename`, in `test_open_bugs_of_hosts.py` (*soak*), is expected to fail.
