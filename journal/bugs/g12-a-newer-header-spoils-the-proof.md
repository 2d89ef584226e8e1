# G12: A newer header spoils the proof that is on its way

**How it showed.** In the review of [G9](g9-an-early-receipt-is-never-answered.md)'s fix, which caused it. One door said at once that it lacked an old entry, and the others needed 8 s to find it. The receipt never came.

**Found by** a review of G9's fix.

**Cause.** The denials made the gateway read a newer header every 4 s at the latest, and it checked each proof against the newest alone.

**Fix.** A proof counts under any of the last eight headers, which cover 28 s once the gaps have grown. Until there are eight, a proof that fits none ejects its door again.

**Tests.** `SlowEntries.*`, and the mutant `gateway-earlier-header-dropped`.

**Cost.** Up to eight headers for each search, and as many checks of a false proof. Honest doors that all need over 28 s can still be outrun.
