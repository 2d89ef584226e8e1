# R17: Junk fills the last vault host

**How it showed.** A seat had one vault host left, and a shard's only copy filled its disk with junk. Each new copy beside it failed and was wiped, and the junk stayed.

**Cause.** A shard's earliest copy is wiped only once another in the same seat is whole.

**Open.** No fix has been tried. Other seats' word reaches the warden through its own replica, which may lie. The earliest copy's age is what keeps the seat from being called whole after
such a lie, so the window would first have to count a shard that has no whole copy. Until then an operator must add a vault host.

**Tests.** Expected to fail: `HostileShard.AnOnlyCopyWhoseJunkFillsTheLastHostIsWiped` in `unit_warden`.
