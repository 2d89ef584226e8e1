# A door can send a signed read again

Topic: The ledger and its gateways

An order that only reads has no id to spend. So a hostile door that has seen one can put it into its lane again, at any later time, and learn the account's balance then. The
[threat model](../docs/auditor/threat-model.md#doors) says so. A review asked whether reads should expire, and left them as they are.

- **It gives no wrong answer.** The copy changes nothing, since its floor has been applied already. Its result names the old nonce, which no gateway awaits.
- **It needs a lane.** An honest door takes an order only from a connection that has proved the order's key. So the attacker must hold a door or a replica at the time of each look.
  With a replica it reads every account anyway, and with a door it reads all that passes.
- **It shows one balance.** A history query is signed too, and names its entries, so the copy does not open the statement.
- **It ends with the key.** The ledger refuses the order once the gateway is revoked or has a new key.

An expiry would be judged by the ledger's time, which [can be wrong](wrong-clocks.md), and a request would have to be signed again in every long stall. That would put answers at risk for a secrecy that one hostile replica ends.
