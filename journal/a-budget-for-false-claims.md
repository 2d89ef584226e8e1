# A budget of time for each member's false claims

Topic: The ledger and its gateways

A member's returns that prove untrue may hold up a gateway's pages for 2 s, and then for a tenth of the time. Beyond that its returns are `unchecked`. Other members' are always compared, and so is an entry that is read alone.

**Problem.** [48,000 false returns](bugs/s2507-false-returns-stall-another-members-feed.md) slowed a follower to 400 events a second. A claim that names lost history is worse: it costs each page the whole timeout.

Only the last option was built. The others were argued.

| Option | Why not |
|---|---|
| So many searches for each page | False claims use them up, and hide an honest member's returns. A file of 1,000 true returns is mostly `unchecked` |
| So many for each signer and page | The same for that file. One claim of lost history in each page still costs every page its timeout |
| So many false claims a second for each signer | A timeout of 10 s earns the next ten |
| Believing a door that says "not yours" | One door could turn a true return into a plain payment |
| The ledger checks the claim | It keeps no entries |
| **Wasted time, for each signer** | It bounds bisections and timeouts alike, and true returns cost nothing of it |

Each signer in a page also has its own share of the 32 searches. In one line, claims of lost history would have kept an honest member's waiting until the deadline.

**A mistake.** At first each page charged its own wait. A model that tried the fix stopped the doors once for 12 s beside eight readers, and true returns were still `unchecked` 429 s later. Each stretch of time is now charged once.

**Left.** A true return still costs one query, with no budget. Any outage counts against honest members too: after pages have waited 10 s in vain, their returns are `unchecked` for 70 s. Each hostile member has its own tenth.
