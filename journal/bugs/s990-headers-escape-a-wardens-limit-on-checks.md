# S990: Attested headers escape a warden's limit on checks

**How it showed.** In a unit test, 16 addresses of one seat answered each probe with another old header, and the warden checked every signature: 1,000 a second with the fewest signers that seven seats allow.
A header may have 16 signers, each with a lease to check. By calculation, f hostile seats could then keep an honest warden from reading the clocks, so that it signs no lease, as in [S30](s30-false-signatures-keep-wardens-busy.md). That was not played on real processes.

**Found by** a review of the code.

**Cause.** S30 left headers out of its limit, so that no handover would wait for it. Each probe allows one answer, but a seat can have its hosts, eight added ones and eight leased addresses probed.

**Fix.** A seat has another 1,000 checks a second for headers. Those of its addresses that answer get equal parts, and an answer beyond an address's part is not examined.

**Rejected.** One allowance that a seat's addresses share. A hostile warden can name an honest seat's added host as its own, and could then have used up the checks that would show whose it is.

**Test.** `RosterWatches.CheckOnlySoManyHeadersASecondForOneSeatAndSilenceNoOtherDoor`.

**Cost.** None is known. An honest seat answers from two addresses at most, 20 times a second.
