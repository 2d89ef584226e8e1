# R12: A seat stays without a door

**How it showed.** Beside a sound door host, a seat had no door: while f other seats were down, or when two of its hosts answered but could not run one.

**Found by** a review at commit cfc5235.

**Cause.** A door that did not serve was excused unless 2f+1 *other* seats served. And the warden remembered only the last host on which a door had failed, so it went back and forth between two.

**Fix.** The seat's own replica counts among the 2f+1. The warden remembers every host on which the door has failed since its last rebuild, and tries the one that failed longest ago, after all that have not.

**Tests.** The scenarios `MuteDoors.*`, and `BadDoorHosts.*` in `unit_warden`.

**Cost.** None.
