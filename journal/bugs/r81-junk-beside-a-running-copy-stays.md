# R81: Junk that leaves a seat's vaults just enough room to run is never wiped

**How it showed.** One shard on each of a seat's two vault hosts wrote junk until less room was left than any shard takes, and exited. The clean processes ran. After five periods both files were still there, no shard had been rebuilt,
and the window of vulnerability kept growing. The only alarm was `no_free_host`. No answer was wrong. It breaks P20, P29, P33 and P37.

**Found by** a tester of [R80](r80-junk-on-every-vault-host-stays.md)'s fix, on real processes.

**Cause.** A warden cannot tell junk from a host that is truly full. It gives up a copy that still runs only on the seat's last host, since otherwise a full seat would keep wiping sound history.

**Closed.** It cannot recur: shards and their copies are gone, since [history is written once](../write-once-history.md). Its test went with them. Before that, no fix was tried. One would give each bay a limit on disk from the size of its shard, so that a copy with junk is killed, keeps failing, and comes under R80's rule. A limit that is too low would wipe sound copies.

**Tests.** `TightVaultHosts.JunkOnEveryHostGoesThoughItLeavesTheCopyRoomToRun` showed it.

**Cost.** None, since nothing was changed.
