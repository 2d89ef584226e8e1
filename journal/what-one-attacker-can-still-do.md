# What one seat, one key or a stranger can still do

Topic: Checking and measuring

The documents and earlier reviews admitted the weaknesses below. A model asked of each whether one hostile seat, one stolen key or a stranger can break [a promise](../docs/promises.md) with it.
**A verdict comes from reading the code, unless its row names a test or a bug.** Disks that a hostile door fills, and junk from a broken checker, were judged apart.

## Those that broke a promise
| Weakness | Verdict |
|---|---|
| Attested headers escape a warden's limit on checks | Could stop leases (P27). Fixed: [S990](bugs/s990-headers-escape-a-wardens-limit-on-checks.md) |
| A revoked key's connections stay on its member's account | Could shut the member's new key out of a door (P15). Fixed: [C991](bugs/c991-a-revoked-key-keeps-its-members-room.md) |
| One seat deposes an honest leader | Fixed earlier: [S40](bugs/s40-flooded-lanes-depose-an-honest-leader.md), [S35](bugs/s35-an-ending-lease-that-only-a-follower-sees.md) |
| A watcher's connections displace the office's | Fixed earlier: [C745](bugs/c745-a-watchers-key-shuts-the-office-out.md). `WatchersOrders.*` now show that its key can give no order, `confirm-disks` included |
| A few dozen stolen keys get an honest gateway disconnected ([C8](bugs/c8-a-full-inbox-drops-an-honest-request.md)) | No longer so. Each member is an account of its own, and the heaviest account loses a connection |
| Entries without an origin can be guessed from another member's proof ([C12](bugs/c12-a-member-works-out-anothers-payment.md)) | No longer so in format 3. Every leaf, an order's and a void id's too, is salted by a seed that depends on all earlier batches and that no member sees (`PryingMembers.*`). Entries of format 1 can never be rewritten, and P79 leaves them out |

## Those that break none
| Weakness | Why not |
|---|---|
| A hostile door [sends a signed read again](replayed-reads.md) | It changes nothing and misleads nobody. The door learns a later balance of an account that it has seen, or the rest of one page of a feed. Secrecy from a seat is not promised: its replica reads everything |
| A replica saves up its allowance, and ends a caller's connection ([G23](bugs/g23-a-replica-fills-its-doors-connections.md)) | The caller must first have asked that very replica for 2 MiB on that connection. It then sends its requests through its other door, and dials again with nothing saved up. That costs what a door's crash does. A lower cap would drop honest replies, since 16 pages may be under way |
| A member or door crowds queries at the last honest door ([G22](bugs/g22-the-last-honest-door-has-no-history.md)) | It needs hostile doors in all other seats, a hostile replica in the last, and a third attacker. Queries are let in fairly by link and member. What happens behind that was not tried |
| Stolen keys get their quota at every door | Each door still serves other members first when they wait ([one quota](one-quota.md)). `test_honest_gateways_do_not_pay_for_a_stolen_institution` holds P22 |
| Hostile seats make a vault hold 125 MiB ([C17](bugs/c17-a-frame-decodes-to-64-times-its-size.md)) | That is a bound, which is what P26 asks |
| Abandoned calls count as a flood | The alarm names only the address that made them |
| Witnesses are neither sandboxed nor rebuilt | Only their own seat's replica gets past the handshake, and no flaw is known. One would keep that seat faulty beyond its window, so this remains a risk |
| Root on a store's host deletes it | That is one seat's store, which refills (P102). Moving on before it has refilled is outside the window, which [counts the refill](bugs/r281-the-window-ignores-a-refill.md) |
| A broken process talks to its callers, overshoots its disk, and uses up I/O, watches and memory for TCP | It harms only its own machine, whose seat is already one of the f. No limit is claimed for these: see [the threat model](../docs/auditor/threat-model.md#code-that-runs-in-a-replica) |
| A verifier whose clock is behind, or that keeps an old genesis file, believes old keys | It takes a fault of the verifier besides the keys of f+1 seats |
| An operator's key cannot be replaced | One key is fewer than m, and `recover` now replaces them (P109) |
| One exploit may fit every compilation, and the office's key reveals layouts | Neither does anything without a flaw in the code. P38 promises only that at most f seats share a compilation |

## Not settled
On a host with two processors, where the kernel schedules the watchdog in one group with a broken process, 1,000 spinning threads may delay its kill beyond P30's 2 s.
[The runs that were made](limits-without-privileges.md) gave 0.5 s, and none was made under systemd. The lease ends on time all the same, so nobody believes that process.
