# C2: Relayed handshakes cut honest links

**How it showed.** One hostile replica, or two hostile doors, stopped the service with no key at all. They copied the bytes of each handshake
that came to their own port to an honest process. That process took the call for the dialler's newest, and dropped the true link. The same
cut wardens off from each other, and gateways from honest doors.

**Found by** a review at commit cfc5235.

**Cause.** A dialler proved who it was, and never said whom it meant. The newest link of a key wins, since the older may be dead.

**Fix.** Both ends sign a `Callee` (`io/session.hpp`), and a listener answers to one only. It is not sent: a proof for another callee just fails.

| Listener | Callee | Why |
|---|---|---|
| A mesh: replica, vault or door | Its seat and address | A faulty warden can lease an honest address for its own seat |
| A door's or a replica's port for callers | Its address | A caller may know no more. A false lease can send a caller to an honest door, but the caller alone then holds that connection, and closes it |
| A warden, an agent | Its key | Every caller knows it |

The three kinds are told apart, so no call counts for another purpose. A dialler still checks the key or lease of whoever answers.

**Tests.** `test_relayed_handshakes_cut_honest_links.py`, `RelayedCallers.*`, `Meshes.ACallThatIsMeantForAnotherDisplacesNoLink`.

**Cost.** The handshake changed, [also for gateways](../../docs/developer/wire-protocol.md#connecting). A door must be dialled at the address in its lease: a
forwarded port no longer works.
