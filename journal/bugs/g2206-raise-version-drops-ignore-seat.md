# G2206: `raise-version --ignore-seat` forgets that flag

**Found by** a model testing the operator's tools.

**How it showed.** Without `--propose`, it refused, and advised the flag that it had been given.

**Cause.** The flag was set on a copy of the options, which `submit` never saw.

**Fix.** It is bound to the options that the whole command shares.

**Cost.** None.

**Tests.** `test_a_raise_goes_on_without_an_ignored_seat`.
