# G20: A payment that is refused for full vaults holds up its gateway's reads

**How it showed.** The doors refused transfers, as [R18](r18-full-vaults-refuse-nothing.md) has them do. After one payment, every balance read and `/v1/health` on that gateway got 503 after 10 s, until the vaults were back.
No answer was wrong. Gateways with no waiting payment were served.

**Found by** a tester of R18's fix, on real processes.

**Cause.** A refusal pauses the whole gateway, which is right in an overload, and the refused request is the first to go out again. So nothing ever gets past it.

**Fix.** While a refused payment waits, one request at a time with no transfer in it may pass. It takes no room in the window, and its answer shortens no pause, so the payment goes out as often as before.
If it is refused too, it waits for the pause, and no other passes meanwhile.

**What remains.** A read that was put in one order with the payment shares its fate, and must be asked again. No alarm says that payments are refused, apart from those for the vaults.
See also [G21](g21-a-silent-door-holds-reads-behind-a-refused-payment.md) and [G24](g24-full-vaults-go-unreported.md).

**Tests.** `RefusedPayments.*`.

**Cost.** A cluster that stays busy may see two requests a second from a gateway that both pays and reads, where it saw one.
