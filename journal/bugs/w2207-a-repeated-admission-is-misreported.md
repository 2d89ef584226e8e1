# W2207: An admission that is submitted again is misreported

**Found by** a model testing the operator's tools.

**How it showed.** A narrowing was `ok` after its key had been widened under another gateway number, and `undone` after an admission that changed nothing.

**Cause.** The order was compared with the last entry of its gateway, but rights belong to the key.

**Fix.** The key is compared with the gateway's last, and the rights with the key's last.

**Cost.** None.

**Tests.** `test_rights_are_the_keys_whichever_gateway_an_order_names`.
