# R741: After a restart, honest gateways are called a flood

**Open.** No fix has been built.

**How it showed.** Under 6,000 gateways at 120 addresses, `down` and `up` raised `connection_flood` in every seat for up to 30 s. It named members' addresses in turn, and the runbook says to block them.

**Found by** a model testing at peak.

**Cause.** Any 200 displaced connections in a second count as a flood. The last candidate of a majority vote is then named, whether it has a majority or not.

**The fix to try.** Name an address only for its own connections. That alone would leave a flood from many addresses with no alarm, so reports need a way to tell of a flood without an address.

**Test.** `HonestCrowd.NoAddressIsAccusedForTwoDisplacedConnections` is expected to fail.
