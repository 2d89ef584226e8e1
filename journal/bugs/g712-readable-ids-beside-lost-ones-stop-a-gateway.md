# G712: Readable ids beside lost ones stop a gateway

**How it showed.** A gateway had ids 1 to 40 in its key file, and was stopped. Its sibling paid ids 41 to 43. The ledger forgot those calls, and the segment with ids 1 to 40 was lost in every store.
Started again, the gateway answered 503 to health and to every key but a UUIDv7, and logged nothing, although every key was in its file or readable. Nothing paid twice.

**Found by** a model testing the fixes to gateways.

**Cause.** `BookReader::read_back` asks for pages of at least 16 ids, wherever the newest file ends. The page of ids 28 to 43 begins among the lost ones and never comes, so the cache never reaches id 40, where the file fits.
The fix of [G665](g665-payments-wait-for-old-history.md) helps only while the ledger remembers the ids after the file. Judging by the code, a copy of a sibling's key files fails alike if the book took a payment after the copy.

**Fix.** Reading back stops at the last id of the next listed file. It goes on only once that file has been loaded, or rejected.

**Rejected.** Cutting the page there, but still asking for the earlier ones beside it. They would never come, and would keep their places among the queries.

**Cost.** None: fewer ids are read twice.

**Test.** `MissingHistory.LostIdsThatAFileHasStopNoKeyAfterASiblingHasPaid`.
