# R741: After a restart, honest gateways are called a flood

**How it showed.** Under 6,000 gateways at 120 addresses, `down` and `up` raised `connection_flood` in every seat for up to 30 s. It named members' addresses in turn, and the runbook says to block them.

**Found by** a model testing at peak.

**Cause.** Any 200 displaced connections in a second count as a flood. The last candidate of a majority vote is then named, whether it has a majority or not.

**Fix.** An address is named only for 200 of its own connections in a second. A flood in which none stands out is reported as from 0.0.0.0, which alarms call "a crowd of addresses", once it has lasted a minute.
Nothing but its length tells it from gateways that reconnect.

**Cost.** A flood from many addresses is named a minute later. A member with over 200 gateways at one address can still be named after a restart. A warden of 0.3.0 prints 0.0.0.0.

**Open.** That member's rush looks like a flood's first second: a displaced connection has proved no key yet. Waiting a minute before naming any address would hide every real flood for as long.

**Tests.** `HonestCrowd.*`, of which `AMemberWithManyGatewaysAtOneAddressIsNotAccusedForOneRush` is expected to fail.
