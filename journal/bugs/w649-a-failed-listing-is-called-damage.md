# W649: `recover` calls a store damaged when a listing fails

**How it showed.** A bucket answered 503 three times. `recover` said that segment 0 was not intact, and offered to give up the journal from there on.

**Found by** a model testing the operator's tools.

**Cause.** `SurvivingHistory` dropped the error of a listing, and of a read, and returned nothing in its place.

**Fix.** It keeps each seat's last failed read. Before `recover` calls a segment missing or damaged, it reports that failure instead. To stop at any failed read was rejected: another survivor may have the segment, and one bad disk must not block a recovery.

**Tests.** `SalvagesOfABusyStore.DoNotCallAFailedListingDamage`.

**Cost.** None.
