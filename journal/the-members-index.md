# The member's index: records that a reader can miss
Topic: The ledger and its gateways

**The problem.** Finding one `end_to_end_id` meant reading the feed: 19 s among 1.2 million events. No past balance existed, and statements left out funding, so they did not add up.
The aims were one payment among 10 million in 100 ms, 25,000 events a second taken in, and no answer that is wrong or silently incomplete, whatever has happened to the index.
[The layout](../docs/internals/index.md) is in the docs.
