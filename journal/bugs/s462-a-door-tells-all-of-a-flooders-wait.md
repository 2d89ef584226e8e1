# S462: A door tells every member of a flooder's wait

**How it showed.** While one member's stolen keys flooded a door with files, it told another member of a wait of 1.9 s. A gateway moves a request of over 16 operations only to a door that tells of half its own wait,
so a hostile door could have held that request for about 4 s.

**Found by** [a review](../changed-tests-since-format-2.md#what-the-review-of-the-code-found), and confirmed in a unit test.

**Cause.** The door told the age of its oldest request. Its queues are fair among members, so a flooder's says nothing about anybody else's.

**Fix.** It leaves out the member that is furthest behind, unless that member asks, or it does not know who does. In an overload of all members the next is about as far behind, so large requests still stand in one queue.

**Tests.** `Fairness.OthersAreNotToldOfAThiefsWait`, and the mutant `flooders-wait-told-to-all`.

**Cost.** None was measured. Keys of two members still have the old effect, within [the bound of the search](../../docs/internals/gateway.md#the-longest-waits).
