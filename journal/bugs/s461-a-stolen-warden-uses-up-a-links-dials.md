# S461: A stolen warden's key uses up the connections to an honest seat

**How it showed.** Two seats' leases named an honest seat's address, and were renewed every 50 ms. A process then dialled that address 124 times a second. The network guard allows ten, so most dials that would have repaired the true link would be refused.

**Found by** [a review](../changed-tests-since-format-2.md#what-the-review-of-the-code-found), and confirmed in a unit test.

**Cause.** A mesh dials an address under each seat's name apart, and each later lease reset the backoff. The guard counts by address alone.

**Fix.** If n seats claim one address, each claim that the genesis file does not back waits n times 250 ms between dials. A claim is remembered until that wait is over, or very short leases would get round it.
That makes at most eight dials a second in all. We did not simply ignore such leases, since a host may really pass to another seat.

**Tests.** `MeshDirectories.LeasesThatNameAnotherSeatsAddressDoNotUseUpItsConnections`, and the mutant `claimed-address-dialled-freely`.

**Cost.** If f seats claim the address of a host that was added after the founding, that host is dialled only every (f+1) x 250 ms.
