# T782: The drill finds no object in a bucket

**How it showed.** Once, on an overloaded machine, the roaming attacker of `test_s3.py` listed no objects in one vault, and the test waited in vain for its writes.

**Found by** a model running that test for another change.

**Cause.** Not proved: it did not repeat, and the drill threw the error away. Reading gives two ways. It listed on one of the vault's lanes without the lock that hands them out, so either could take the other's answer. And it asked only once, so one timeout of the service ended the deed.

**Fix.** It lists through the vault's own reader, goes on asking for 30 s, and logs why a listing gave nothing.

**Rejected.** A lane for the drill alone: the agent would give a vault something that no real one has. So its forbidden writes still go down the vault's lanes without the lock.

**Test.** `test_an_attacker_who_roams_through_every_vault_changes_no_object`, unchanged. No test forces the failure.
