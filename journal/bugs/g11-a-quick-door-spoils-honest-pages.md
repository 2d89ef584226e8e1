# G11: One quick door makes every honest page of a statement too late

**How it showed.** In the review of [G8](g8-a-dripped-statement.md)'s fix. Honest doors needed 100 ms for a page, and one door of four sent a single entry after 25 ms.
The statement then advanced by single entries, however many honest doors were asked.

**Found by** a review of G8's fix.

**Cause.** A short page ended its query, and the rest had a new number. Replies to the old number were dropped. The hostile door did not even have to be asked.

**Fix.** One query lasts until a page's worth of entries has come. A short page amends it, and a later reply counts for whatever it adds. A page that comes out of turn has no say in which door is next.

**Tests.** `RacedStatements.*`, and the mutant `client-short-page-ends-query`.

**Cost.** After a short page that came late, the rest is asked for only when the door that has the turn has answered or timed out.
