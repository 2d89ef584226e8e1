# R882: A new warden is given the founding keys of hosts that were replaced

**How it showed.** Two hosts of a seat were replaced. Later its warden was, by the guide. Both hosts then stayed `host_silent`, and the seat did not vote.

**Found by** a model testing the core.

**Cause.** `join` writes `warden.toml` as it was founded. The guide and `replace-seat` both said that a host which is not named "keeps its key", which is false of one that was replaced.

**Fix.** Both now say that it has its founding key, and to name every host that has been replaced since the founding. The operator still has to do that: only the lost warden's file and the hosts' owners know those keys.

**Rejected.**
- Taking the keys from the copy that the machine is handed. Nobody has signed them, and whoever holds such a key is given the seat's leases.
- Calling each agent, and refusing if it does not prove the key. This was built. An agent with another key just hangs up, as a flooded one does, so a stranger or a thief's host could keep a stolen warden in office.

**Test.** `test_a_host_that_is_not_named_is_said_to_have_its_founding_key`.

**Cost.** None.
