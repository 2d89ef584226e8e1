# W2205: `withdraw` calls a live stop order used up

**Found by** a model testing the operator's tools.

**How it showed.** A stop order that was signed during a suspension "can do nothing more". It then executed, and voided a signed resumption.

**Cause.** `withdraw` ignored `renews`, and took a numbered revocation for a stop.

**Fix.** It judges the order as `EntryWriter::stop` does. A live renewal is withdrawn by renewing, since nothing else uses it up and leaves its target stopped. For a gateway that a numbered order has revoked, it says that the stop order is still good.

**Cost.** Like any renewal, that withdrawal voids what was signed earlier to lift the stop.

**Tests.** `test_a_renewal_is_withdrawn`, and the end of `test_a_stop_orders_withdrawal_keeps_the_keys_rights`.
