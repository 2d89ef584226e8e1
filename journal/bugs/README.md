# Bugs

One file for each: how it showed, its cause, its fix and its tests. They are listed by [component](components.toml), and the newest by class.
The letter of a number is its class: W for wrong answers and lost data, C for crashes and security holes, S for stalls by hostile seats, R for rebuilds that stop, G for requests that are never answered, and T for faults in tests and guides.

<!-- scripts/index-journal writes all that follows. -->

## Open
- [C980: A hostile warden makes honest seats look broken into](c980-a-warden-raises-forbidden-address-elsewhere.md)
- [C2212: A withdrawal that skips numbers can undo a change](c2212-a-withdrawal-that-skips-numbers.md)
- [C2805: NACHA files outgrow the memory of the gateway's unit](c2805-nacha-files-outgrow-the-gateways-unit.md)
- [C2809: If no segment of a store can be read, none is repaired](c2809-what-cannot-be-read-is-never-repaired.md)
- [C2812: Containers go on starting images that were replaced](c2812-containers-start-replaced-images.md)
- [C2820: A gateway trusts its callers too far](c2820-a-gateway-trusts-its-callers.md)
- [C2821: A gateway key's limit is easily passed](c2821-a-keys-limit-is-easily-passed.md)
- [C2824: A NACHA request aborts a gateway that is short of descriptors](c2824-a-file-aborts-a-gateway-short-of-descriptors.md)
- [G665: Payments wait for old history, and health does not say so](g665-payments-wait-for-old-history.md)
- [G680: A replica's own pause costs it its witnesses](g680-a-pause-costs-a-replica-its-witnesses.md)
- [G880: One dead witness stops a seat, if another has never had a copy](g880-a-witness-that-never-had-a-copy.md)
- [G940: A reboot during a rolling upgrade stops payments](g940-a-reboot-in-a-rolling-upgrade.md)
- [G1120: After a power cut, a seat that is only partly restored stops the cluster](g1120-a-half-restored-seat-after-a-power-cut.md)
- [G1210: Putting two restored seats' true volumes back stops the cluster for good](g1210-true-volumes-put-back-at-two-seats.md)
- [G1220: After a recovery past a hole, an intact key cache pays no text key](g1220-text-keys-after-a-recovery-past-a-hole.md)
- [G2203: Images that are older than the ledger stop every payment](g2203-old-images-stop-a-raised-ledger.md)
- [G2211: A packaged gateway cannot read a key that root makes](g2211-a-packaged-gateway-cannot-read-a-new-key.md)
- [G2511: On a slow link, the payer is never told that its offer was accepted](g2511-an-offers-end-is-never-told-on-a-slow-link.md)
- [G2806: Large files meet limits that were made for payments](g2806-large-files-meet-the-limits-of-payments.md)
- [G2807: One call's retries take all four of a gateway's NACHA jobs](g2807-retries-of-one-file-take-every-job.md)
- [G2813: A power cut at a vacancy stops payments, with every machine up](g2813-a-power-cut-at-a-vacancy.md)
- [G2814: Going back to 0.3.2 stops payments, if hosts have moved](g2814-going-back-forgets-moved-hosts.md)
- [G2819: Without the old outbox, a command cannot cancel the key that it has just drawn](g2819-a-command-cannot-cancel-its-own-key.md)
- [G2823: NACHA jobs and an index's commands forget that the doors have moved](g2823-jobs-and-indexes-forget-moved-doors.md)
- [R282: Statements go unanswered when every store is a bucket on a starved machine](r282-statements-starve-on-buckets.md)
- [R413: An idle cluster on the shorter side of a fork is not rebuilt](r413-an-idle-fork-stops-rebuilds.md)
- [R490: In some seeds the cluster stays stopped](r490-seeds-in-which-the-cluster-stays-stopped.md)
- [R741: After a restart, honest gateways are called a flood](r741-honest-gateways-are-called-a-flood.md)
- [R912: A disk whose mark is in lost history is never wiped](r912-a-mark-in-lost-history.md)
- [R995: `join` is silent about hosts that came later](r995-join-is-silent-about-later-hosts.md)
- [R1231: A stop after many restores raises no alarm that names `recover`](r1231-no-alarm-names-recover.md)
- [R1440: Under a short period, an overload that all seats share ends leases](r1440-an-overload-outlasts-a-short-slack.md)
- [R2108: Two seats share one bucket, unseen](r2108-two-seats-share-one-bucket-unseen.md)
- [R2810: A vault moves to the host that cannot reach the store](r2810-a-vault-moves-to-a-host-without-its-store.md)
- [R2811: Machines that can start nothing replace all sound ones](r2811-broken-machines-replace-all-sound-ones.md)
- [S13: One seat cannot carry the peak](s13-one-seat-cannot-carry-the-peak.md)
- [S370: An overload deposes honest leaders, and leaves statements waiting](s370-what-an-overload-still-breaks.md)
- [S1380: Hidden lanes depose an honest leader at the furthest site](s1380-hidden-lanes-depose-a-far-leader.md)
- [S1540: False roll calls bring a hostile seat the lead for good](s1540-false-roll-calls-win-the-lead.md)
- [S1970: A spare door that feigns a short wait can win a new gateway's first race](s1970-a-false-usual-wait-wins-a-race.md)
- [S3040: One very slow host beside f hostile seats makes waits of minutes](s3040-a-slow-host-makes-waits-of-minutes.md)
- [T2: Parts of `make soak` fail](t2-parts-of-the-soak-fail.md)
- [W20: A forged lock can hold a payment and a replacement that differs from it](w20-a-forged-lock-on-another-replacement.md)
- [W53: A leader backdates entries](w53-a-leader-backdates-entries.md)
- [W188: A stale upgrade passes once the seats have been rebuilt](w188-a-stale-upgrade-passes-after-rebuilds.md)
- [W311: A lost note changes an upgraded trial's default book](w311-a-lost-note-changes-the-default-book.md)
- [W460: A fork can go unseen by a seat that was away for long](w460-a-fork-can-go-unseen.md)
- [W666: `pay-file` pays a subtotal, skips rows, or cuts an amount](w666-pay-file-misreads-rows.md)
- [W710: A witness confirms votes into its mount point](w710-a-witness-confirms-into-its-mount-point.md)
- [W732: One lost chunk hides its whole segment](w732-one-lost-chunk-hides-its-segment.md)
- [W841: An empty trusted store founds a blank ledger](w841-an-empty-trusted-store-founds-a-blank-ledger.md)
- [W1310: A return's claim is taken on trust](w1310-a-returns-claim-is-taken-on-trust.md)
- [W1580: A backup without any segment passes its test](w1580-a-backup-without-segments-passes-its-test.md)
- [W1584: The Python client swallows a signal handler's `TimeoutError`](w1584-the-python-client-swallows-a-handlers-timeout.md)
- [W2050: A NACHA return goes to the wrong member after a routing number has changed](w2050-a-return-goes-to-the-wrong-member.md)
- [W2214: A second list of addresses with one number is silently ignored](w2214-a-second-list-with-one-number.md)
- [W2350: Abandoned restores still spoil every store](w2350-abandoned-restores-still-spoil-the-stores.md)
- [W2353: A lost capture cannot be repeated, if its payer's key is revoked again](w2353-a-repeated-revocation-ends-a-captured-hold.md)
- [W2402: After a restore, a NACHA file pays what was handed on](w2402-a-restored-file-pays-its-rest.md)
- [W2405: Closing a window bounces the rest of a payroll](w2405-closing-a-window-bounces-a-payroll.md)
- [W2409: One window has two files under one name](w2409-one-window-has-two-files.md)
- [W2411: A window's file breaks NACHA's rules, and drops what was sent](w2411-a-windows-file-breaks-nachas-rules.md)
- [W2452: A cent under a former key fails every export](w2452-a-cent-under-a-former-key-fails-every-export.md)
- [W2500: The C++ library pays a key from before the upgrade again, if it is a hash](w2500-the-library-pays-an-old-hashed-key-again.md)
- [W2801: After a restore, a lost window's number names other payments](w2801-a-lost-window-is-filled-again.md)
- [W2802: A lost capture cannot be repeated, if its hold ran out in the outage](w2802-a-lost-capture-cannot-be-repeated.md)
- [W2803: A cluster that is only cut off gets a twin](w2803-a-cut-off-cluster-gets-a-twin.md)
- [W2804: A NACHA file's name alone decides whether it is new](w2804-a-nacha-files-name-alone-decides.md)
- [W2808: A store whose reads hang is called complete](w2808-a-store-whose-reads-hang-is-called-complete.md)
- [W2815: One cut-off site is reported as an outage](w2815-a-cut-off-site-is-called-an-outage.md)
- [W3021: Rival parts of a tail are spliced](w3021-rival-parts-of-a-tail-are-spliced.md)

## Ordering
- [R10: A block at only one other seat](r10-a-block-at-only-one-other-seat.md)
- [R1021: A seat that starts late costs another a rebuild](r1021-a-late-seat-costs-another-a-rebuild.md)
- [S1: A two-faced leader stops all payments](s1-a-two-faced-leader-stops-all-payments.md)
- [S2: A follower deposes every honest leader](s2-a-follower-deposes-honest-leaders.md)
- [S3: Two leaders in relay pay nothing](s3-two-leaders-in-relay.md)
- [S4: A large block cannot be fetched](s4-a-large-block-cannot-be-fetched.md)
- [S5: Hostile lanes outrun a successor](s5-hostile-lanes-outrun-a-successor.md)
- [S9: Hostile seats choke honest links](s9-hostile-seats-choke-honest-links.md)
- [S10: A hostile door and an ending lease depose honest leaders](s10-a-door-and-an-ending-lease-depose-leaders.md)
- [S11: Large clusters outgrow their limits](s11-large-clusters-outgrow-their-limits.md)
- [S20: Doors wait while an honest lease ends](s20-doors-wait-for-an-ending-lease.md)
- [S21: A door's bare openings depose honest leaders](s21-bare-openings-depose-leaders.md)
- [S22: Used-up leaders stretch the longest delay](s22-used-up-leaders-stretch-the-bound.md)
- [S25: Useless summaries stall payments beside an ending lease](s25-useless-summaries-beside-an-ending-lease.md)
- [S27: A near seat that never votes makes leaders change for good](s27-a-mute-near-seat-changes-leaders.md)
- [S29: While an honest lease ends, a follower deposes honest leaders](s29-a-follower-deposes-beside-an-ending-lease.md)
- [S35: An ending lease that only one follower sees deposes an honest leader](s35-an-ending-lease-that-only-a-follower-sees.md)
- [S40: Hostile doors that flood the lanes can depose an honest leader](s40-flooded-lanes-depose-an-honest-leader.md)
- [S260: A block that is dated by a predecessor's clock deposes an honest leader](s260-a-block-dated-by-a-predecessors-clock.md)
- [S320: A repeated proposal's proof is checked without end](s320-a-repeated-proposal-is-checked-without-end.md)
- [S321: A chain beside a rival is fetched one batch at a time](s321-a-rival-chain-slows-a-fetch.md)
- [S322: Doors that write for the leader alone fill its links, and depose it](s322-doors-fill-the-leaders-links.md)
- [S323: A backdated summary deposes an honest leader at a handover](s323-a-backdated-summary-at-a-handover.md)
- [S330: A follower that is behind blames the leader](s330-a-follower-that-is-behind-blames-the-leader.md)
- [S331: A spare link is taken for a dead leader](s331-a-spare-link-is-taken-for-a-dead-leader.md)
- [S431: After a surge on a starved machine, leases end](s431-a-surge-on-a-starved-machine-ends-leases.md)
- [S510: Hosts that stall cost honest leaders their place](s510-stalling-hosts-depose-honest-leaders.md)
- [S883: Slow syncs and packet loss stopped release 0.1.0](s883-slow-disks-and-lossy-links-rerun.md)
- [S2940: One stall makes the leader copy every batch](s2940-one-stall-makes-the-leader-copy-every-batch.md)
- [W2816: One site's clock ends every member's short holds](w2816-one-sites-clock-ends-holds.md)

## The ledger
- [C361: New runs bring no checkpoint once the state has megabytes](c361-runs-bring-no-checkpoint.md)
- [C750: Long texts take a replica past its bound on memory](c750-long-texts-pass-a-replicas-memory-bound.md)
- [R1202: The guide says that a payee can rely on a hold](r1202-the-guide-overstates-a-hold.md)
- [S12: Runs bring too many checkpoints, or none](s12-runs-bring-too-many-checkpoints-or-none.md)
- [S23: Runs of several seats bring a checkpoint every second](s23-runs-of-several-seats-bring-checkpoints.md)
- [S430: An admission reads the whole journal](s430-an-admission-reads-the-whole-journal.md)
- [S2900: After a raise to version 3, kept calls are indexed under a seed of zeros](s2900-kept-calls-under-a-seed-of-zeros.md)
- [W450: An admission that was signed earlier undoes a stop order](w450-an-earlier-admission-undoes-a-stop.md)
- [W667: A stopped key pays under another number, and a second stop is overruled](w667-two-gaps-in-stop-orders.md)
- [W742: In a quiet cluster, expired holds keep their money](w742-expired-holds-keep-their-money.md)
- [W1030: Repeating a lost settlement clears debts that were never paid](w1030-a-lost-windows-number-is-given-out-again.md)
- [W1460: A settlement lifts a debt far over its cap](w1460-a-settlement-lifts-a-debt-over-its-cap.md)
- [W1461: `set-time` ends every hold, unannounced](w1461-set-time-ends-every-hold.md)
- [W1462: The guides pay each net twice](w1462-the-guides-pay-each-net-twice.md)
- [W2600: A revoked key's holds and offers still pay](w2600-a-revoked-keys-holds-still-pay.md)
- [W2601: Holds carry a key past its limit](w2601-holds-carry-a-key-past-its-limit.md)
- [W2603: One old leap of the clocks makes a later `set-time` end all returns](w2603-an-old-leap-ends-later-returns.md)

## A replica's disk and its witnesses
- [C19: A read, an open or a listing that hangs is not timed](c19-a-read-that-hangs-is-not-timed.md)
- [C1045: Replicas that full stores have filled never come back](c1045-full-replicas-never-come-back.md)
- [G440: A replica hangs up on slow witnesses, and cannot dial them again](g440-a-replica-hangs-up-on-slow-witnesses.md)
- [G686: Replacing witnesses' dead hosts does not end the stall](g686-replacing-dead-witnesses-does-not-end-the-stall.md)
- [G711: A final copy is lost without a crash, and the cluster stays stopped](g711-a-final-copy-is-lost-without-a-crash.md)
- [G910: `confirm-disks` misses a new warden's inherited disk](g910-confirm-disks-misses-an-inherited-disk.md)
- [G1019: After a power cut, one seat from an old snapshot stops the cluster](g1019-one-old-seat-after-a-power-cut.md)
- [R9: A bad sector hides later blocks](r9-a-bad-sector-hides-later-blocks.md)
- [R16: A start that outlasts its lease never serves](r16-a-start-outlasts-its-lease.md)
- [R37: The true directories no longer mend the cluster](r37-the-true-directories-no-longer-mend-the-cluster.md)
- [R60: Slow replicas that restart out of step never make a quorum](r60-slow-replicas-restart-out-of-step.md)
- [R85: A log file whose last frame is damaged is removed](r85-a-damaged-last-frame-is-removed.md)
- [R291: A witness writes to files that have been removed](r291-a-witness-writes-to-removed-files.md)
- [R360: A large first disk is never screened](r360-a-large-first-disk-is-never-screened.md)
- [R688: A witness keeps a wrong time after its clock is mended](r688-a-witness-keeps-a-wrong-time.md)
- [R690: A disk that stalls for seconds causes a rebuild, or fails `keelhold rebuild`](r690-a-slow-disk-at-the-start-or-at-a-rebuild.md)
- [R721: One true disk is not enough if the others are far behind](r721-one-true-disk-far-ahead.md)
- [R739: Slow disks raise `batches_lost`](r739-slow-disks-raise-batches-lost.md)
- [R975: Slow witnesses are said to have lost the votes](r975-slow-witnesses-are-said-to-have-lost-votes.md)
- [R1020: A seat whose machines come from several snapshots stays out](r1020-snapshots-that-agree-on-no-state.md)
- [R1121: A seat that is merely slow leads to `recover`](r1121-a-slow-seat-leads-to-recover.md)
- [R1122: With slow disks and short leases, a waiting cluster does not say so](r1122-no-process-lives-to-raise-the-alarm.md)
- [S7: A dripped laggard never fetches a checkpoint](s7-a-dripped-laggard-never-fetches-a-checkpoint.md)
- [S8: Retired keys starve a successor](s8-retired-keys-starve-a-successor.md)
- [S28: Faulty seats' links keep the last piece of a checkpoint from a successor](s28-faulty-links-hoard-a-piece.md)
- [S191: Witnesses whose syncs take over 2 s are given up at every write](s191-slow-witnesses-are-redialled-at-every-write.md)
- [W15: A failed sync is believed](w15-a-failed-sync-is-believed.md)
- [W24: A new directory is not synced](w24-a-new-directory-is-not-synced.md)
- [W52: Lost marks are taken from a state that is 10 s old](w52-lost-marks-are-taken-from-the-state.md)
- [W65: A host that came back old vouches for its own replica's mark](w65-an-old-host-vouches-for-its-own-marks.md)
- [W94: A silent agent hides its replica's votes, so a rollback of that disk goes unseen](w94-a-silent-agent-hides-votes.md)
- [W100: A successor's old disk is resumed without its mark](w100-an-old-successor-is-resumed-without-its-mark.md)
- [W101: An incarnation that has voted is made again, and a confirmed transfer is lost](w101-an-incarnation-that-voted-starts-afresh.md)
- [W110: A true mark that arrives late does not stop a resumed replica](w110-a-late-mark-stops-nothing.md)
- [W190: A witness's file that was cut short passes for an older copy](w190-a-witness-file-cut-short.md)
- [W682: A witness confirms votes that no restart would find](w682-a-witness-confirms-what-no-restart-would-find.md)
- [W683: A witness takes a rotten last record for a torn write](w683-a-rotten-last-record-passes-for-a-torn-write.md)
- [W685: Late news from a witness counts a check twice](w685-late-news-counts-a-check-twice.md)
- [W720: Two seats that come back from snapshots lose a confirmed transfer](w720-two-restored-seats-lose-a-transfer.md)
- [W911: A restart forgets that a disk is old](w911-a-restart-forgets-that-a-disk-is-old.md)

## Doors and links
- [C1: Half a TLS message ends any listener](c1-half-a-tls-message-ends-any-listener.md)
- [C2: Relayed handshakes cut honest links](c2-relayed-handshakes-cut-honest-links.md)
- [C4: Frames of closed links fill a replica's memory](c4-frames-of-closed-links-fill-the-memory.md)
- [C6: Strangers' probes escape the quota](c6-strangers-probes-escape-the-quota.md)
- [C7: Strangers' tiny TLS records stall a door](c7-tiny-records-stall-a-door.md)
- [C8: A full inbox silently drops an honest request](c8-a-full-inbox-drops-an-honest-request.md)
- [C15: Strangers make a door shed an honest gateway](c15-strangers-make-a-door-shed-a-gateway.md)
- [C16: Strangers fill the memory for TCP of a door's machine](c16-strangers-fill-a-doors-tcp-memory.md)
- [C17: A frame between seats decodes to 64 times its size](c17-a-frame-decodes-to-64-times-its-size.md)
- [C30: Closed connections fill a door's or a replica's memory for TCP](c30-closed-connections-fill-tcp-memory.md)
- [C32: A hostile seat's links as vaults fill every machine's memory for TCP](c32-a-hostile-seats-vault-links-fill-tcp-memory.md)
- [C737: Once the stores are full, a hostile door fills honest disks](c737-a-hostile-door-fills-honest-disks.md)
- [C991: A revoked key keeps its member's room at a door](c991-a-revoked-key-keeps-its-members-room.md)
- [G7: A hostile door blocks a member's history at honest doors](g7-a-hostile-door-blocks-history.md)
- [G14: A member claims another's key, and gets it throttled](g14-a-member-claims-anothers-key.md)
- [G22: The last honest door gives no history if its replica is the faulty one](g22-the-last-honest-door-has-no-history.md)
- [G23: A replica can fill the connections of its seat's doors](g23-a-replica-fills-its-doors-connections.md)
- [G902: Gateways that share a key evict each other](g902-gateways-that-share-a-key-evict-each-other.md)
- [G2505: A door answers a dead connection](g2505-a-door-answers-a-dead-connection.md)
- [R743: A flood of a witness raises no alarm](r743-a-flooded-witness-raises-no-alarm.md)
- [S6: Doors raise each other's share](s6-doors-raise-each-others-share.md)
- [S26: A replica shuts its seat's doors](s26-a-replica-shuts-its-seats-doors.md)
- [S200: A door opens before it hears that the replicas are full](s200-a-door-opens-before-it-hears.md)
- [S462: A door tells every member of a flooder's wait](s462-a-door-tells-all-of-a-flooders-wait.md)
- [S1620: A gateway with a backlog loses part of each window, and stands still](s1620-a-gateway-loses-part-of-its-own-window.md)
- [S1971: A door that is never idle overstates its wait, and invites copies late](s1971-a-busy-door-overstates-its-wait.md)
- [W26: A door's word names a flooder](w26-a-door-names-a-flooder.md)

## Wardens and hosts
- [C5: Hostile wardens fill the console's memory](c5-hostile-wardens-fill-the-consoles-memory.md)
- [C10: A lookalike warden key shares a quota](c10-a-lookalike-warden-key-shares-a-quota.md)
- [C14: A list of wardens may name a key twice](c14-a-list-of-wardens-repeats-a-key.md)
- [C18: The watcher's key reads every layout's seed](c18-the-watcher-reads-every-layout.md)
- [C21: One hostile warden makes the others dial until they run out of files](c21-a-warden-makes-the-others-dial.md)
- [C622: A store that is mounted while its vault runs is writable in the sandbox](c622-a-late-mount-makes-a-store-writable.md)
- [C681: A pause makes the network guard repeat a call, and the process halts](c681-a-paused-bind-is-made-twice.md)
- [C745: A watcher's key shuts the office out of a warden](c745-a-watchers-key-shuts-the-office-out.md)
- [C746: Under a high threshold, no warden can be replaced](c746-no-warden-can-be-replaced-under-many-operators.md)
- [C751: The drills' images are approved without a word](c751-drill-images-are-approved-without-a-word.md)
- [C2105: A later `up` turns fresh hosts off](c2105-a-later-up-turns-fresh-hosts-off.md)
- [G1018: A list of images that comes without its programs stops the cluster](g1018-a-list-without-its-programs.md)
- [G1230: A hostile seat takes the answers to another warden's reads](g1230-an-echoed-read-takes-a-wardens-answers.md)
- [R2: Kept disks fill the pool](r2-kept-disks-fill-the-pool.md)
- [R3: A slow start is taken for a hang](r3-a-slow-start-is-taken-for-a-hang.md)
- [R7: One agent's word, or one flipped bit, ends a warden](r7-one-bad-file-ends-a-warden.md)
- [R8: A warden with an old or lost state never catches up](r8-an-old-warden-never-catches-up.md)
- [R11: A later list of wardens stalls a new warden](r11-a-later-list-stalls-a-new-warden.md)
- [R12: A seat stays without a door](r12-a-seat-stays-without-a-door.md)
- [R13: Small steps back of a clock add up](r13-small-steps-of-a-clock-add-up.md)
- [R19: A wipe has the replica rebuilt for ever](r19-a-wipe-rebuilds-the-replica-for-ever.md)
- [R22: A warden whose disk hangs raises no alarm](r22-a-wardens-disk-hangs-unnoticed.md)
- [R24: Two wardens that are replaced at once stop the bank](r24-two-wardens-replaced-at-once.md)
- [R26: A replica that is stuck is said to vote](r26-a-stuck-replica-is-said-to-vote.md)
- [R27: Removing a host from `warden.toml` shifts its wipe to a live host](r27-a-removed-host-shifts-a-wipe.md)
- [R39: Hosts at new addresses hide the cluster from itself](r39-hosts-at-new-addresses-hide-the-cluster.md)
- [R41: A warden gives up the mark of a replica that is still voting](r41-a-voting-replica-loses-its-mark.md)
- [R47: Hosts that are moved before a warden's first start hide the first disks](r47-hosts-are-moved-before-the-first-start.md)
- [R48: Root writes first disks that the unit cannot use](r48-roots-disks-in-a-units-home.md)
- [R49: A replaced warden is never told, and runs on](r49-a-replaced-warden-runs-on.md)
- [R70: A sandbox that `up` leaves behind keeps its disk locked for ever](r70-an-orphaned-sandbox-keeps-its-disk.md)
- [R281: The window of vulnerability ignores a refill on another host](r281-the-window-ignores-a-refill.md)
- [R441: A checker is limited before it runs](r441-a-checker-is-limited-before-it-runs.md)
- [R684: A warden's pause revives dead hosts](r684-a-wardens-pause-revives-dead-hosts.md)
- [R687: Each rebuild chooses the same unreachable witnesses](r687-rebuilds-choose-the-same-unreachable-witnesses.md)
- [R689: Any dead host ends the alarm for unreached witnesses](r689-any-dead-host-hides-unreached-witnesses.md)
- [R736: A bay that is a file system of its own is never used, or never wiped](r736-lost-found-in-a-bay.md)
- [R740: A clock that stops rebuilds is not named](r740-a-clock-that-stops-rebuilds-is-not-named.md)
- [R780: After one failure, a door is rebuilt on its own host](r780-a-door-is-rebuilt-on-its-own-host.md)
- [R802: A late host stops a restored warden, or sets it back again](r802-a-late-host-sets-a-restored-warden-back.md)
- [R882: A new warden is given the founding keys of hosts that were replaced](r882-a-new-warden-has-founding-keys.md)
- [R903: A restored seat's doors are shut out](r903-a-restored-seats-doors-are-shut-out.md)
- [R977: A host that can start nothing is not named](r977-a-host-that-starts-nothing-is-not-named.md)
- [R978: A cut between two sites raises no alarm](r978-a-cut-link-raises-no-alarm.md)
- [R997: Root's `join` and `deploy` shut the units out](r997-root-shuts-the-units-out.md)
- [R1016: A host that ran on through its seat's restore ignores the warden](r1016-a-running-host-ignores-a-restored-warden.md)
- [R1140: No alarm says that transfers are refused](r1140-no-alarm-says-that-transfers-are-refused.md)
- [R1560: `clock_wrong` outlasts the wrong clock](r1560-clock-wrong-outlasts-the-wrong-clock.md)
- [R1761: A killed recycler's program goes on](r1761-a-killed-recyclers-program-goes-on.md)
- [R2100: A kill leaves an empty folder, which `recover` takes for a missing volume](r2100-a-kill-leaves-an-empty-folder.md)
- [R2104: The container program loses hosts, or leaves an intruder's files](r2104-the-container-program-loses-hosts.md)
- [R2109: Turning fresh hosts off loses a host](r2109-turning-fresh-hosts-off-loses-a-host.md)
- [R2951: A successor whose host has stalled never finishes its fetch](r2951-a-stalled-successor-never-finishes.md)
- [S30: False signatures keep a warden from reading the clocks](s30-false-signatures-keep-wardens-busy.md)
- [S461: A stolen warden's key uses up the connections to an honest seat](s461-a-stolen-warden-uses-up-a-links-dials.md)
- [S990: Attested headers escape a warden's limit on checks](s990-headers-escape-a-wardens-limit-on-checks.md)
- [W17: Lists of images are reported in force when they are not](w17-lists-of-images-are-reported-in-force.md)
- [W19: One replica declares that the cluster has stopped](w19-one-replica-declares-the-cluster-stopped.md)
- [W27: A withdrawal of images undoes a later upgrade](w27-a-withdrawal-undoes-an-upgrade.md)
- [W40: `admin submit --json` omits that seats did not confirm a list](w40-submit-json-omits-a-warning.md)
- [W41: A copy of a directory proposes a withdrawal that no warden confirms](w41-a-copy-withdraws-unconfirmed.md)
- [W42: `admin submit` approves damaged programs, and deletes the good ones](w42-damaged-programs-are-approved.md)
- [W46: `relink` skips what runs on a silent host](w46-relink-skips-silent-hosts.md)
- [W51: A warden that catches up erases its own marks](w51-a-warden-erases-its-marks.md)
- [W61: A withdrawn list is refused for a false reason](w61-a-withdrawn-list-is-refused-for-a-false-reason.md)
- [W85: A second withdrawal of images undoes an upgrade](w85-a-second-withdrawal-undoes-an-upgrade.md)
- [W88: A host that joins after an upgrade runs the replaced images, with no alarm](w88-a-late-host-runs-replaced-images.md)
- [W102: A clock at 1970 raises `connection_flood`](w102-a-clock-at-1970-names-a-flooder.md)
- [W152: The disk that proves a fork is wiped, and nobody is told](w152-the-proof-of-a-fork-is-wiped.md)
- [W820: A true proof of a fork is wiped if its host already keeps one](w820-a-second-proof-is-wiped.md)
- [W821: A warden's old state takes the seated disk for an earlier one](w821-an-old-state-takes-a-seated-disk-for-an-earlier-one.md)
- [W2103: One failed look destroys a fork's proof](w2103-a-failed-look-destroys-a-forks-proof.md)

## History and stores
- [G6: One key holds up all history with costly look-ups](g6-costly-look-ups.md)
- [G962: While all stores are full, replicas stop finding entries that they hold](g962-full-stores-hide-entries.md)
- [G996: `store accept` fails on a real deployment](g996-store-accept-fails-on-a-real-deployment.md)
- [G2502: A statement that is under way while a page of the tree closes is never answered](g2502-a-late-statement-is-never-answered.md)
- [R18: Transfers are not refused when the vaults are full](r18-full-vaults-refuse-nothing.md)
- [R177: Segments that vanish below their indexes are not looked for](r177-segments-vanish-below-their-indexes.md)
- [R178: A quick repair or refill raises no alarm](r178-a-quick-repair-raises-no-alarm.md)
- [R179: A vault that starts before its checker is killed](r179-a-vault-starts-before-its-checker.md)
- [R280: A new vault calls history complete although files have vanished](r280-a-new-vault-believes-the-indexes.md)
- [R623: A file that vanishes under a running vault is not missed](r623-files-vanish-under-a-running-vault.md)
- [R624: Vaults leave their full stores for good](r624-vaults-never-return-to-their-full-stores.md)
- [R626: A restart ends `history_lost` with nothing repaired](r626-a-restart-ends-history-lost.md)
- [R627: A vault that is cut off stores nothing, and raises no alarm](r627-a-cut-off-vault-raises-no-alarm.md)
- [R628: A hung checker or store stops a seat's history, and nothing names it](r628-a-hung-checker-or-store-is-not-noticed.md)
- [R629: A vault without a checker replaces a sound one, and the next stays on the old host](r629-a-vault-without-a-checker-replaces-a-sound-one.md)
- [R715: A lost segment pins the safe mark](r715-a-lost-segment-pins-the-safe-mark.md)
- [R734: A scrub that lags skips segments in silence](r734-a-lagging-scrub-skips-segments.md)
- [R738: `KeelholdDiskFilling` does not see a store's disk](r738-no-alert-sees-a-stores-disk.md)
- [R901: With a short period, a busy store takes checkpoints only by chance](r901-a-short-period-stores-no-checkpoint.md)
- [R913: `history_lost` outlasts its repair](r913-history-lost-outlasts-its-repair.md)
- [R976: Two alarms about stores come and go](r976-store-alarms-come-and-go.md)
- [R1233: A repair by a vault that is leaving raises no alarm](r1233-a-leaving-vaults-repair-is-not-reported.md)
- [R1323: A key that expires cannot be used, and an idle upload is not repeated](r1323-s3-keys-that-expire-and-idle-uploads.md)
- [R2107: One failed sync leaves `store_failing` on](r2107-one-failed-sync-leaves-store-failing-on.md)
- [S31: History queries fill the links that carry votes](s31-history-crowds-out-votes.md)
- [S881: After an overload, statements keep the vaults overloaded](s881-look-ups-collapse-after-an-overload.md)
- [W50: A checkpoint can follow a segment that was not written](w50-a-checkpoint-follows-a-failed-segment.md)
- [W151: A segment that is gone in every seat goes unreported](w151-a-segment-is-gone-in-every-seat.md)
- [W620: A store that is replaced by the guide stays empty, and is called complete](w620-a-replaced-store-stays-empty.md)
- [W621: An empty mount point takes the only copies of new segments](w621-a-mount-point-takes-the-only-copies.md)
- [W625: A warden wipes files in a vault's bay as junk](w625-files-in-a-vaults-bay-are-wiped.md)
- [W705: On a quiet ledger, each period stores an old checkpoint](w705-stored-checkpoints-are-stale.md)
- [W730: Intact segments are lost with their page](w730-intact-segments-are-lost-with-their-page.md)
- [W731: A segment whose parts all survive does not heal](w731-a-segment-whose-parts-all-survive-does-not-heal.md)
- [W733: A flipped size is copied into an index](w733-a-flipped-size-is-copied-into-an-index.md)
- [W907: Intact chunks behind a hole are called lost](w907-chunks-behind-a-hole-are-misnumbered.md)
- [W914: An old copy of a store counts at once after an empty one](w914-an-old-copy-after-an-empty-store.md)
- [W960: Junk hides the last good copy of a segment](w960-junk-hides-the-last-good-copy.md)
- [W961: `store accept` covers a loss that comes later](w961-an-acceptance-covers-a-later-loss.md)
- [W1320: A backup that cannot be restored passes its test](w1320-a-backup-with-a-gap-passes-its-test.md)
- [W1321: A bucket that can hide its objects is called sealed](w1321-a-bucket-that-can-hide-objects-is-called-sealed.md)
- [W1322: Junk hides an object in a bucket](w1322-junk-hides-an-object-in-a-bucket.md)
- [W1581: The guide says that any damage to a segment fails a backup's test](w1581-the-guide-says-that-all-damage-fails-a-backup.md)
- [W2106: A proxy's page leaves a hole in the day's checkpoint](w2106-a-proxys-page-leaves-a-hole-in-a-checkpoint.md)
- [W2817: A leap of the clocks costs a later day its checkpoint](w2817-a-leap-costs-a-day-its-checkpoint.md)
- [W2822: A damaged checkpoint is never repaired](w2822-a-damaged-checkpoint-is-never-repaired.md)

## Gateways and clients
- [C3: Headers without end fill the gateway's memory](c3-headers-without-end.md)
- [C13: A chunked body trips an assertion in Beast](c13-a-chunked-body-trips-an-assertion.md)
- [C20: Strangers fill the memory for TCP of a gateway's or the console's machine](c20-strangers-fill-the-http-servers-kernel.md)
- [C31: An HTTP caller that stays silent leaves its answer in the kernel](c31-a-timeout-leaves-an-http-answer-in-the-kernel.md)
- [C131: HTTPS takes ciphers without forward secrecy, whatever the machine's policy](c131-https-without-forward-secrecy.md)
- [C2506: A payee can work out the payer's book and idempotency key](c2506-a-payee-learns-the-payers-key.md)
- [G1: A flickering door keeps gateways from every honest one](g1-a-flickering-door-hides-the-honest-ones.md)
- [G2: Hostile doors hand a request to and fro](g2-hostile-doors-take-turns.md)
- [G3: A gateway never finds the honest door](g3-a-gateway-never-finds-the-honest-door.md)
- [G5: Added door hosts hide the cluster from new gateways](g5-added-hosts-hide-the-cluster.md)
- [G8: Two doors drip a statement past its deadline](g8-a-dripped-statement.md)
- [G9: A receipt that is asked for early is never answered](g9-an-early-receipt-is-never-answered.md)
- [G10: After many stalls, f doors hold a payment for seconds](g10-stalls-spend-the-dial-budget.md)
- [G11: One quick door makes every honest page of a statement too late](g11-a-quick-door-spoils-honest-pages.md)
- [G12: A newer header spoils the proof that is on its way](g12-a-newer-header-spoils-the-proof.md)
- [G17: The TypeScript client gets no answer if its patience is very long](g17-long-patience-gets-no-answer.md)
- [G21: One silent door holds up all reads while payments are refused](g21-a-silent-door-holds-reads-behind-a-refused-payment.md)
- [G24: The health check and a new door do not know that payments are refused](g24-full-vaults-go-unreported.md)
- [G130: Ordinary HTTP is refused](g130-ordinary-http-is-refused.md)
- [G131: A certificate lapses in silence, and its successor is never read](g131-a-certificate-lapses-in-silence.md)
- [G671: In a stall, callers that have hung up keep every place](g671-callers-that-hung-up-keep-every-place.md)
- [G672: A renewed certificate that was unreadable for a moment is never loaded](g672-a-certificate-is-never-loaded.md)
- [G712: Readable ids beside lost ones stop a gateway](g712-readable-ids-beside-lost-ones-stop-a-gateway.md)
- [G735: A statement chokes a slow link](g735-a-statement-chokes-a-slow-link.md)
- [G744: One hashed key in 64 never gets a verdict](g744-a-hashed-key-never-gets-a-verdict.md)
- [G862: An idle gateway calls itself healthy while all payments are refused](g862-an-idle-gateway-calls-itself-healthy.md)
- [G863: An outbox that SQLite's own tools rewrote is called damaged](g863-a-vacuumed-outbox-is-called-damaged.md)
- [G908: One member's new key hides other members' accounts](g908-a-new-key-hides-other-members-accounts.md)
- [G921: A damaged key file stops a gateway](g921-a-damaged-key-file-stops-a-gateway.md)
- [G925: A revocation ends a reader that has another gateway](g925-a-revocation-ends-a-reader-that-has-another-gateway.md)
- [G1141: While payments are refused, the second health check says 200](g1141-a-second-health-check-says-200.md)
- [G1205: The C++ example never pays in a long book](g1205-the-example-never-pays-in-a-long-book.md)
- [G1360: A lost answer makes every payment wait for history](g1360-a-lost-answer-makes-payments-wait-for-history.md)
- [G2503: A payment whose answer was lost waits behind statements](g2503-a-lost-answer-waits-behind-statements.md)
- [G2504: A key that waits for a minute leaves the cache](g2504-a-waiting-key-leaves-the-cache.md)
- [G2510: With a lost envelope key, a retry gets no verdict](g2510-a-retry-gets-no-verdict-without-the-envelope-key.md)
- [G2513: Waiting offers take every connection of a small gateway](g2513-waiting-offers-take-every-connection.md)
- [S511: A storm of hedges and dials keeps itself going](s511-a-storm-of-hedges-and-dials.md)
- [S1180: After an overload, a gateway's payments wait behind its member's statements](s1180-payments-wait-behind-statements.md)
- [S1520: After a stall, doors that vanish are replaced late](s1520-a-stall-hides-doors-that-vanish.md)
- [S1640: A seat that ignores a long page slows it by seconds for each 16 entries](s1640-a-silent-seat-slows-a-long-page.md)
- [S1760: Stalls in a row stretch a gateway's timeout, and hide a silent door](s1760-stalls-stretch-a-gateways-timeout.md)
- [S1763: A new gateway's first request waits 400 ms at a silent door](s1763-a-new-gateway-waits-at-a-silent-door.md)
- [S2507: One member's false returns stall another member's feed](s2507-false-returns-stall-another-members-feed.md)
- [W2: A key that names no gateway pays again through the member's other one](w2-a-key-that-names-no-gateway-pays-twice.md)
- [W37: A key in quotation marks is taken for the key without them](w37-a-key-in-quotes-is-another-key.md)
- [W90: Calls that were given up look like a flood](w90-calls-that-were-given-up-look-like-a-flood.md)
- [W133: A part of a request is ignored, or a date is taken for a position](w133-a-request-is-partly-ignored.md)
- [W137: After a proxy's retry, the TypeScript client says that nothing was paid](w137-a-refusal-after-a-proxys-retry.md)
- [W250: A dated key pays again after the time is set back](w250-a-dated-key-pays-again-after-set-time.md)
- [W300: A sibling of an upgraded trial has another default book](w300-a-sibling-has-another-default-book.md)
- [W410: `transfer` ignores the outbox of format 1](w410-transfer-ignores-the-old-outbox.md)
- [W412: A leap of every clock expires keys](w412-a-leap-of-every-clock-expires-keys.md)
- [W661: A key that is retried in another form pays again](w661-a-key-in-another-form-pays-again.md)
- [W664: A client returns a proxy's page as the outcome](w664-a-client-believes-a-proxy.md)
- [W668: A declined transfer of 0 is looked up as `discarded`](w668-a-transfer-of-zero-is-called-discarded.md)
- [W676: The C++ library pays a key from before the upgrade again](w676-the-library-pays-an-old-key-again.md)
- [W866: The TypeScript client drops a field that is NaN, and pays](w866-typescript-drops-a-number-that-is-nan.md)
- [W1012: An empty page hands back a cursor that a recovery can fool](w1012-a-cursor-without-its-hash.md)
- [W1031: The TypeScript client passes over options that it does not know](w1031-the-typescript-client-passes-over-options.md)
- [W1204: The C++ library takes an empty key](w1204-the-library-takes-an-empty-key.md)
- [W1301: A forked worker gets another's verdict](w1301-a-forked-worker-gets-anothers-verdict.md)
- [W1303: A body is run as a request](w1303-a-body-is-run-as-a-request.md)
- [W1305: A failed search gives a 404](w1305-a-failed-search-gives-a-404.md)
- [W1306: Behind a proxy, one caller stops all payments, and a follower dies](w1306-behind-a-proxy.md)
- [W1307: A member cannot see which gateway paid](w1307-a-member-cannot-see-which-gateway-paid.md)
- [W1308: The OpenAPI file and the TypeScript package mislead](w1308-the-clients-files-mislead.md)
- [W2020: A call that was refused for its key's rights pays later](w2020-a-call-refused-for-its-rights-pays-later.md)
- [W2501: A call that threw "did nothing" pays](w2501-a-call-that-threw-pays.md)
- [W2508: The id of an `unknown` payment never leads to its verdict](w2508-a-pending-id-never-finds-its-payment.md)
- [W2509: A good envelope is shown as `unreadable`](w2509-a-good-envelope-is-called-unreadable.md)
- [W2512: One hostile door makes a credit look like the member's own call](w2512-a-door-makes-a-credit-look-like-an-own-call.md)
- [W2818: For a minute after a routing number is passed on, a payment to it is declined for good](w2818-a-passed-on-routing-number-declines-payments.md)

## Commands and pay-file
- [C2201: A withdrawal brings a dismissed officer back](c2201-a-withdrawal-brings-a-dismissed-officer-back.md)
- [C2202: Withdrawing the first list of addresses publishes it](c2202-a-withdrawal-publishes-the-abandoned-addresses.md)
- [C2407: A refused file tells the balance to a token without `read`](c2407-a-refusal-tells-the-balance.md)
- [G132: Files that were saved on Windows, or mailed, are refused with misleading words](g132-saved-and-mailed-files-are-refused.md)
- [G670: For an account that was opened later, commands act as another member](g670-a-later-account-gets-another-members-gateway.md)
- [G675: `events --follow` runs on after its gateway is revoked](g675-a-revoked-follower-never-ends.md)
- [G749: In a busy book, a repeated `transfer` never gets its verdict](g749-a-repeat-in-a-busy-book-never-gets-its-verdict.md)
- [G1015: `pay-file --report` replaces a pipe](g1015-a-report-replaces-a-pipe.md)
- [G2204: The stop order of a key with named rights cannot be withdrawn](g2204-a-narrowed-keys-stop-order-cannot-be-withdrawn.md)
- [G2206: `raise-version --ignore-seat` forgets that flag](g2206-raise-version-drops-ignore-seat.md)
- [G2210: A signer cannot ask for a PIN, or open `/dev/stdout`](g2210-signers-cannot-use-the-terminal-or-their-output.md)
- [G2213: A hole in history keeps every window unsettled](g2213-a-hole-keeps-every-window-unsettled.md)
- [G2215: Another key's stop keeps a sound key from being narrowed](g2215-an-old-stop-keeps-a-key-from-being-narrowed.md)
- [R21: A public file comes back private](r21-a-public-file-comes-back-private.md)
- [T660: An operator is told to save a key as UTF-8](t660-a-key-with-a-zero-byte.md)
- [W16: `up` in a copy reports the original](w16-up-in-a-copy-reports-the-original.md)
- [W18: `down` leaves the cluster running](w18-down-leaves-the-cluster-running.md)
- [W28: Half a key passes for the whole](w28-half-a-key-passes-for-the-whole.md)
- [W29: `status` says that the journal is empty](w29-status-says-the-journal-is-empty.md)
- [W31: `up` counts a seat that is dead](w31-up-counts-a-dead-seat.md)
- [W44: `down` says that a cluster on many machines was not running](w44-down-on-many-machines.md)
- [W130: An empty option value swallows the next word, or counts as not given](w130-an-empty-value-swallows-the-next-word.md)
- [W132: `--json` gives amounts as numbers, which JavaScript rounds](w132-json-numbers-lose-digits.md)
- [W134: A mistyped number makes a member, and one key is admitted for two](w134-a-slip-makes-a-member.md)
- [W136: Of two `make-key` at once, one prints a key whose secret is gone](w136-two-runs-make-one-key.md)
- [W310: `transfer` pays a key again after 31 days](w310-transfer-pays-an-old-key-again.md)
- [W420: A row of totals is paid](w420-a-row-of-totals-is-paid.md)
- [W662: `transfer` pays twice after a silent release, or pays after a plain disk error](w662-transfer-and-its-outbox.md)
- [W663: Commands say "nothing moved" of a payment that was made](w663-answers-that-invite-paying-again.md)
- [W669: Times are 27 s off in a zone that counts leap seconds](w669-leap-second-zones-shift-times.md)
- [W674: A run whose payment was declined exits with 0](w674-a-declined-payment-exits-with-0.md)
- [W860: `pay-file` pays a row twice beside one with the wrong member](w860-pay-file-pays-a-row-twice-beside-a-wrong-member.md)
- [W861: `pay-file` drops the cents after a decimal comma](w861-pay-file-drops-cents-after-a-decimal-comma.md)
- [W904: A clerk gets the receipt of another position](w904-a-clerk-gets-another-positions-receipt.md)
- [W915: `pay-file` takes the first part of an amount that is cut twice](w915-an-amount-that-is-cut-twice.md)
- [W1010: `pay-file` skips a row between two ditto marks in a file with tabs](w1010-pay-file-skips-a-row-between-tabs.md)
- [W1011: `pay-file` pays only the thousands of an amount in another format](w1011-a-cut-amount-of-another-format.md)
- [W1013: `pay-file` reports a paid row as unpaid](w1013-a-paid-row-is-reported-unpaid.md)
- [W1014: An order with `--json` that is killed cannot be asked about](w1014-a-killed-order-with-json-funds-twice.md)
- [W1200: `pay-file` calls rows unpaid that a dead run still pays](w1200-unpaid-rows-are-paid-later.md)
- [W1201: `pay-file` skips a short row between ditto marks in the first column](w1201-ditto-marks-in-the-first-column.md)
- [W1300: A command pays an HTTP key again](w1300-a-command-pays-an-http-key-again.md)
- [W1302: pay-file pays what its file contradicts](w1302-pay-file-pays-what-its-file-contradicts.md)
- [W1304: A payer's text becomes a formula](w1304-a-payers-text-becomes-a-formula.md)
- [W1309: pay-file refuses ordinary files](w1309-pay-file-refuses-ordinary-files.md)
- [W1500: pay-file misses a currency in the amount's heading, and refuses some files that contradict nothing](w1500-pay-file-misses-a-currency-in-the-amounts-heading.md)
- [W1582: `set-time` without a motion file ends every hold without a word](w1582-set-time-ends-holds-without-a-word.md)
- [W1583: pay-file misses a currency in a title, and refuses a currency's name](w1583-pay-file-misses-a-currency-in-a-title.md)
- [W1940: A NACHA file pays partly under a cap](w1940-a-nacha-file-pays-partly-under-a-cap.md)
- [W1941: A NACHA return goes to another originator](w1941-a-nacha-return-goes-to-another-originator.md)
- [W1942: Without the envelope key, a NACHA return goes to the rest](w1942-a-return-without-its-envelope-key-goes-to-the-rest.md)
- [W1943: A final statement changes after `set-time`](w1943-a-final-statement-changes-after-set-time.md)
- [W2200: An interrupted funding is paid twice by following its own advice](w2200-an-interrupted-funding-is-paid-twice.md)
- [W2205: `withdraw` calls a live stop order used up](w2205-withdraw-calls-a-live-stop-order-used-up.md)
- [W2207: An admission that is submitted again is misreported](w2207-a-repeated-admission-is-misreported.md)
- [W2208: A stop order that worked says that it did not](w2208-a-stop-order-that-worked-says-that-it-did-not.md)
- [W2209: `--inbox` takes an account with a leading zero](w2209-an-inbox-takes-a-leading-zero.md)
- [W2400: An accent pays a batch before its date](w2400-an-accent-pays-a-batch-early.md)
- [W2401: A list of direct deposits pays strangers](w2401-direct-deposits-pay-strangers.md)
- [W2403: A return that is repeated before its payment goes to the rest](w2403-a-return-before-its-repeated-payment.md)
- [W2404: One payment has a different trace number for each reader](w2404-two-traces-for-one-payment.md)
- [W2406: Returns leave the wrong account, or are sent to be declined](w2406-returns-that-were-sent-to-be-declined.md)
- [W2408: Statements that follow each other repeat entries](w2408-a-statement-has-entries-after-its-end.md)
- [W2410: A large window's batch count wraps](w2410-a-batch-count-wraps.md)
- [W2412: Searches miss accepted offers and declined returns](w2412-searches-miss-offers-and-declined-returns.md)
- [W2413: camt.053 misplaces returns and the closing day](w2413-camt-053-misplaces-returns.md)
- [W2414: An international batch stops a payroll](w2414-an-international-batch-stops-a-payroll.md)
- [W2415: A final statement changes at `set-time`](w2415-a-final-statement-changes-at-set-time.md)

## Audits
- [G922: An audit never ends while accounts are opened](g922-an-audit-never-ends-while-accounts-are-opened.md)
- [R1203: `audit --store` on an old backup accuses a sound journal](r1203-an-old-backup-accuses-the-journal.md)
- [W30: The end of a copy is not audited](w30-the-end-of-a-copy-is-not-audited.md)
- [W32: A revocation fails the audit of a true journal](w32-a-revocation-fails-the-audit.md)
- [W135: An audit that compared no balance says "clean"](w135-an-audit-that-compared-nothing-is-clean.md)
- [W706: An audit that fails has moved its state on](w706-a-failed-audit-moves-its-state.md)
- [W707: An audit that resumes passes a store unread](w707-a-resumed-audit-passes-a-store-unread.md)
- [W864: An emptied audit state passes for none](w864-an-emptied-audit-state-passes-for-none.md)
- [W923: Resumed audits skip the entries beyond a range](w923-resumed-audits-skip-entries-beyond-a-range.md)
- [W924: An audit's state outlasts its export](w924-an-audits-state-outlasts-its-export.md)
- [W979: An incomplete audit exits with 0](w979-an-incomplete-audit-exits-with-0.md)
- [W1762: The audit trusts an admission's list of the gateways that share a founding key](w1762-the-audit-trusts-who-shares-a-key.md)
- [W2602: One member's return makes `audit` fail on a true journal](w2602-the-audit-fails-a-true-return.md)

## Recovery
- [C2300: A restore lifts stops, limits and the version, and pays before they can be repeated](c2300-a-restore-lifts-stops-and-limits.md)
- [C2301: After a recovery the office has no delegation, so a restore brings dismissed officers back](c2301-a-second-restore-brings-dismissed-officers-back.md)
- [C2305: A replaced root key still creates money](c2305-a-replaced-root-key-still-creates-money.md)
- [G713: A restored ledger passes for an upgraded one](g713-a-restored-ledger-passes-for-an-upgraded-one.md)
- [G905: A health check makes `recover` doubt a payment](g905-a-health-check-makes-recover-doubt.md)
- [R28: A second `recover` sticks beside the first one's old disks](r28-a-second-recovery-sticks.md)
- [R36: `recover` steers honest survivors to give up saved transfers, or leaves no way on](r36-honest-survivors-are-steered-to-a-loss.md)
- [R38: `recover` fails if seat 0's warden is among what was lost](r38-recover-needs-the-first-warden.md)
- [R75: A recovery into another directory on one machine never serves](r75-a-recovery-into-another-directory-never-serves.md)
- [R644: `recover` charges a seat with the disk that it was wiping](r644-a-half-wiped-disk-is-called-damage.md)
- [R645: Stores that a recovery kept cannot be restored again](r645-kept-stores-cannot-be-restored-again.md)
- [R906: A bad sector in an old checkpoint stops `recover`](r906-a-bad-sector-stops-recover.md)
- [T2304: A recovery wants the console's key, and leaves the envelope keys behind](t2304-a-recovery-wants-or-drops-a-key.md)
- [W9: `recover` pays a void transfer and its replacement](w9-recover-pays-a-void-transfer-and-its-replacement.md)
- [W10: `recover` advises trusting a seat whose lock is stale](w10-trusting-a-stale-lock.md)
- [W11: A recovery into fewer seats says "Complete"](w11-recovery-into-fewer-seats.md)
- [W12: `recover`, run again, hides the loss](w12-recover-run-again-hides-the-loss.md)
- [W13: `recover` founds a second ledger beside a live one](w13-recover-beside-a-live-cluster.md)
- [W14: A power cut after `recover` empties the keys](w14-a-power-cut-after-recover.md)
- [W33: `recover` on an early backup repeats old findings](w33-an-early-backup-repeats-old-findings.md)
- [W34: Two `recover --into` could work in one directory](w34-two-recoveries-in-one-directory.md)
- [W43: `recover` silently undoes an upgrade](w43-recover-undoes-an-upgrade.md)
- [W45: `recover --into`, run again, ignores other images](w45-recover-into-ignores-other-images.md)
- [W60: `recover` answers other survivors with an earlier run's findings](w60-other-survivors-get-old-findings.md)
- [W86: `recover` on an early backup still says "Complete"](w86-an-early-backup-says-complete.md)
- [W87: `recover` passes over hosts that were added under other names](w87-recover-skips-an-added-host.md)
- [W95: A disk that is named to `recover` silently replaces all of the directory's own](w95-named-disks-replace-the-directorys-own.md)
- [W96: `recover` says that gateways retry by themselves](w96-recover-says-that-gateways-retry.md)
- [W97: No guide says how to repeat an order of unknown outcome after a recovery](w97-an-order-of-unknown-outcome-after-a-recovery.md)
- [W150: A damaged copy that is named to `recover` hides the intact disk](w150-a-damaged-copy-hides-the-intact-disk.md)
- [W251: `recover` calls a log intact after passing over the disk that lost its lease](w251-a-disk-without-its-lease-is-not-heard.md)
- [W290: `recover` calls rolled-back disks complete](w290-recover-calls-old-disks-complete.md)
- [W411: A recovery gives lost ids out again](w411-lost-ids-are-given-out-again.md)
- [W421: Ids are given out again after every book is lost](w421-ids-are-reused-after-every-book-is-lost.md)
- [W640: `recover` carries volumes off, and the next boot hides the new cluster](w640-recover-carries-volumes-off.md)
- [W641: `recover` does not hear the witnesses of a seat that has no log](w641-recover-passes-over-lone-witnesses.md)
- [W642: `recover` rejects what `upgrade` wrote](w642-recover-rejects-an-upgrades-first-disks.md)
- [W643: `recover` and `provision` take what they cannot see for absent](w643-recover-skips-what-is-behind-a-link.md)
- [W646: Account numbers and positions that a recovery lost are given out again](w646-lost-account-numbers-are-given-out-again.md)
- [W647: A second restore gives the first one's ids out again](w647-a-second-restore-repeats-ids.md)
- [W648: What no disk can tell `recover`](w648-what-no-disk-can-tell-recover.md)
- [W649: `recover` calls a store damaged when a listing fails](w649-a-failed-listing-is-called-damage.md)
- [W673: After a recovery, a retried key moves another customer's money](w673-a-retry-after-a-recovery-pays-a-stranger.md)
- [W840: `recover` passes over checkpoints that the stores have](w840-recover-passes-over-later-stored-checkpoints.md)
- [W865: After `recover --into`, a repeated `transfer` pays twice](w865-recover-into-forgets-untold-transfers.md)
- [W950: `recover` names a seat to trust that is behind](w950-recover-names-a-seat-that-is-behind.md)
- [W1017: A restore under an earlier genesis file gives up what every store has](w1017-a-restore-under-the-earlier-genesis.md)
- [W1100: A hole in history stops every recovery](w1100-a-hole-in-history-stops-every-recovery.md)
- [W1101: `recover` names a seat that is behind a store](w1101-recover-names-a-seat-behind-a-store.md)
- [W2101: A restore passes over a later checkpoint](w2101-a-restore-passes-over-a-later-checkpoint.md)
- [W2102: One failed or cut read makes a restore lose payments](w2102-a-failed-read-makes-a-restore-lose-payments.md)
- [W2302: Old disks pass for Complete, and a lost account's number goes to a stranger](w2302-a-complete-recovery-gives-numbers-out-again.md)
- [W2303: A founding promises transfers that are lost](w2303-a-founding-promises-transfers-that-are-lost.md)
- [W2306: Choosing again after `--accept-lost-history` founds a cluster without its history](w2306-choosing-again-drops-the-kept-stores.md)
- [W2307: An abandoned `recover --keep-stores` spoils every store](w2307-an-abandoned-recovery-spoils-the-stores.md)
- [W2800: A backup lacks up to a day of a quiet ledger](w2800-a-backup-lacks-a-quiet-day.md)
- [W3020: A restore gives up a tail that the store shows, unasked](w3020-a-restore-gives-up-a-tail-unasked.md)
- [W3022: A store whose tail is the whole journal is refused](w3022-a-whole-journal-in-the-tail-is-refused.md)

## Upgrades
- [G867: A refused upgrade leaves no way on](g867-a-refused-upgrade-leaves-no-way-on.md)
- [G868: `upgrade` cannot fill a bucket](g868-upgrade-cannot-fill-a-bucket.md)
- [G926: Two lost spare hosts stop an upgraded cluster](g926-two-lost-spare-hosts-stop-an-upgraded-cluster.md)
- [W600: Two layouts were both called format 2](w600-two-layouts-were-both-called-format-2.md)
- [W601: A cluster of 2f7ca2cf could not be upgraded](w601-the-second-release-could-not-be-upgraded.md)
- [W603: A stale upgrade could serve without the hosts that knew better](w603-a-stale-upgrade-served-without-the-hosts-that-knew.md)
- [W604: Images of another format were approved](w604-images-of-another-format-were-approved.md)
- [W605: No machine could join if the old plan used a witness's port](w605-no-machine-could-join-an-old-plan.md)
- [W606: A late seat called a good upgrade stale](w606-a-late-seat-called-a-good-upgrade-stale.md)
- [W607: An upgrade wrote into an empty mount point](w607-an-upgrade-wrote-into-an-empty-mount-point.md)
- [W702: An upgrade passes over homes, and their history is wiped](w702-an-upgrade-passes-over-homes.md)
- [W703: After an interruption, a machine takes a stale upgrade](w703-a-fence-lets-a-stale-upgrade-in.md)
- [W704: A name counts as a stored segment](w704-a-name-counts-as-a-stored-segment.md)
- [W708: An upgrade fills no store on a vault host that was added](w708-an-added-vault-hosts-store-is-not-filled.md)
- [W920: A young ledger's upgrade fills a mount point](w920-a-young-ledgers-upgrade-fills-a-mount-point.md)

## Tests and guides
- [T1: Three tests failed now and then](t1-three-tests-failed-now-and-then.md)
- [T3: Commands in the guides fail as written](t3-commands-fail-as-written.md)
- [T4: A unit cannot read a key that root makes after its first run](t4-a-unit-cannot-read-roots-key.md)
- [T442: Three tests depend on a race](t442-three-tests-depend-on-a-race.md)
- [T700: A test starts a warden while the killed one still holds its lock](t700-a-killed-warden-still-holds-its-lock.md)
- [T701: The two-faced attack never begins after a change of leader](t701-the-two-faced-attack-never-begins.md)
- [T709: A test of the pace and a fuzzer fail by chance](t709-two-tests-fail-by-chance.md)
- [T714: The test of history's size fails on an overloaded machine](t714-the-test-of-historys-size-needs-a-fast-machine.md)
- [T747: `provision` fails on a host that has the documented files](t747-provision-fails-with-the-documented-files.md)
- [T781: The rebuild watch compares a process with its successor's successor](t781-the-rebuild-watch-compares-strangers.md)
- [T782: The drill finds no object in a bucket](t782-the-drill-finds-no-object-in-a-bucket.md)
- [T822: The simulator's checker does not take a stop order for a revocation](t822-a-stop-is-not-taken-for-a-revocation.md)
- [T900: A count of a vault's links includes other seats' successors](t900-a-count-of-links-includes-successors.md)
- [T909: The journal's mark foils the forger's drill](t909-the-mark-foils-the-forgers-drill.md)
- [T992: `join` refuses the volume that the guide asks for](t992-join-refuses-a-mounted-witness-volume.md)
- [T993: A home that was moved behind a link does not start](t993-a-home-behind-a-link-does-not-start.md)
- [T994: Read-only directories are misjudged](t994-read-only-directories-are-misjudged.md)
- [T998: The images of a backup are refused](t998-a-backups-images-are-refused.md)
- [T1160: Every fault run fails at its audit](t1160-every-fault-run-fails-its-audit.md)
- [T1161: The careless member cancels a key in another book](t1161-the-careless-member-cancels-in-another-book.md)
- [T1162: A fault run checks a receipt with a later `warden-list`](t1162-a-receipt-is-checked-with-a-later-list.md)
- [T1163: The checker counts entries of format 1 into the first window](t1163-the-checker-counts-old-entries-into-window-1.md)
- [T1181: The test's hostile wardens never answer](t1181-the-hostile-wardens-never-answer.md)
- [T1232: A feed outruns the journal that the simulator checks it by](t1232-a-feed-outruns-the-simulators-journal.md)
- [T1324: Two tests of `recover` were made milder after they failed](t1324-two-tests-of-recover-were-made-milder.md)
- [T1463: A restart in the harness counts a crash](t1463-a-restart-in-the-harness-counts-a-crash.md)
- [T1561: The scenario of slow sources passes only in most seeds](t1561-a-laggards-ninth-reply.md)
- [T2604: The test of the version 3 fixture depends on the date](t2604-a-fixtures-test-depends-on-the-date.md)
- [W602: The tests against an earlier release never ran](w602-the-tests-against-a-release-never-ran.md)

## Outboxes, which are gone
- [C9: One flipped bit in the outbox ends the gateway](c9-a-damaged-outbox-ends-the-gateway.md)
- [C11: A stolen key uses up its gateway's ids](c11-a-stolen-key-uses-up-the-ids.md)
- [C12: A member works out another's payment](c12-a-member-works-out-anothers-payment.md)
- [C130: Every local user can read the outbox](c130-other-users-can-read-the-outbox.md)
- [G4: Overlapping retries of settled batches never finish](g4-retried-batches-never-finish.md)
- [G13: A look-up behind sixteen stuck ones is never tried again](g13-an-overtaken-look-up-is-never-retried.md)
- [G15: Damage that the first commit meets stops every look-up](g15-damage-at-the-start-stops-look-ups.md)
- [G16: An idle gateway does not notice that its session has ended](g16-an-idle-gateway-misses-the-end-of-its-session.md)
- [G18: Look-ups lapse before their caller comes back](g18-look-ups-lapse-before-the-retry.md)
- [G19: A bad sector beyond the end of its log keeps the outbox from opening](g19-a-bad-sector-beyond-the-log.md)
- [G20: A payment that is refused for full vaults holds up its gateway's reads](g20-a-refused-payment-holds-up-reads.md)
- [G31: `outbox release` refuses for ever, because of a payment that it is releasing](g31-a-release-stands-in-its-own-way.md)
- [G32: While its outbox's disk hangs, a gateway says that it is healthy, and then stops answering](g32-a-hung-outbox-stops-reads.md)
- [G33: A look-up that was signed with a refused payment is never answered](g33-a-look-up-waits-with-a-refused-payment.md)
- [G35: After a kill, a settled payment is `unknown` while the vaults are full](g35-a-settled-payment-is-unknown-after-a-kill.md)
- [G36: With one seat's doors left, a look-up waits with a refused payment](g36-one-honest-door-cannot-free-a-look-up.md)
- [G37: A statement waits behind a gateway's retried batches](g37-a-statement-waits-behind-retried-batches.md)
- [W1: A key pays again after `outbox resume`](w1-a-key-pays-again-after-resume.md)
- [W3: The rescue of an outbox drops intact rows](w3-the-rescue-drops-intact-rows.md)
- [W4: Putting the good outbox back destroys it](w4-putting-the-good-outbox-back-destroys-it.md)
- [W5: An answer is about another payment, or stops being true](w5-an-answer-is-about-another-payment.md)
- [W6: An answered payment is sent again after `recover`](w6-an-answered-payment-is-sent-again-after-recover.md)
- [W7: A gateway that is restored with its memory pays twice](w7-a-gateway-restored-with-its-memory.md)
- [W8: A clock jump makes a gateway forget fresh keys](w8-a-clock-jump-forgets-fresh-keys.md)
- [W21: A failed sync costs a gateway its number](w21-a-failed-sync-costs-a-gateway-its-number.md)
- [W22: A recovery makes a good outbox read as behind](w22-a-recovery-makes-a-good-outbox-read-as-behind.md)
- [W23: A release after `recover` pays a key twice](w23-a-release-after-recover-pays-a-key-twice.md)
- [W25: The library's release pays twice after `recover`](w25-the-librarys-release-is-unchecked.md)
- [W35: A held batch executes out of order](w35-a-held-batch-executes-out-of-order.md)
- [W36: A restart makes a damaged outbox pay again, which spoils the good copy](w36-a-restart-forgets-damage.md)
- [W38: A look-up calls a payment discarded although it was paid](w38-a-paid-key-is-called-discarded.md)
- [W39: Asking about an id that was skipped makes a payment](w39-asking-about-a-skipped-id-pays.md)
- [W62: A payment that `recover` lost is called void, and is then paid twice](w62-a-lost-payment-is-called-void.md)
- [W63: The end of a batch is released before a start that the outbox had forgotten](w63-the-end-of-a-forgotten-batch-goes-first.md)
- [W64: `transfer` reports a plain failure of a payment that is made later](w64-a-failed-commit-hides-a-payment-in-doubt.md)
- [W92: A `transfer` that is interrupted, and run again, pays twice](w92-an-interrupted-transfer-is-paid-twice.md)
- [W93: The end of a batch executes while its start is held](w93-the-end-of-a-batch-passes-its-void-start.md)
- [W131: A verdict that was never printed is forgotten, and its repeat pays twice](w131-output-that-was-not-written.md)

## Shards, which are gone
- [R1: More shards than links stop rebuilds](r1-more-shards-than-links.md)
- [R4: Two spoiled copies of a shard are never wiped](r4-two-spoiled-copies-are-never-wiped.md)
- [R5: A lost vault host holds up its shard's rebuilds](r5-a-lost-vault-host-holds-up-rebuilds.md)
- [R6: A vault that hangs up starves an emptied one](r6-a-vault-that-hangs-up-starves-another.md)
- [R14: Late word gets a shard wiped](r14-late-word-wipes-a-shard.md)
- [R15: A new copy of a shard that hangs is never wiped](r15-a-new-copy-that-hangs-is-never-wiped.md)
- [R17: Junk fills the last vault host](r17-junk-fills-the-last-vault-host.md)
- [R20: A shard is never rebuilt on a slow host](r20-a-slow-host-never-gets-a-shard.md)
- [R23: A shard's copy that reaches no peer is never moved](r23-a-copy-without-peers-is-never-moved.md)
- [R25: A shard with a copy on every host is never rebuilt](r25-a-copy-on-every-host.md)
- [R35: A disk that hangs stops a shard's rebuilds](r35-a-hung-disk-stops-a-shard.md)
- [R45: A new copy of a shard that never fills is never given up](r45-a-copy-that-never-fills.md)
- [R46: A vault host that answers, and can run nothing, stops a shard's rebuilds](r46-a-bad-vault-host-stops-a-shard.md)
- [R61: A second copy of a shard fills the sound host, and stops the whole copy](r61-a-second-copy-fills-the-sound-host.md)
- [R62: Seats with no room for a second copy stop their whole ones in step](r62-tight-seats-stop-their-copies-in-step.md)
- [R63: A copy on a lost host is not written off while the next copy waits for room](r63-a-lost-hosts-copy-is-never-written-off.md)
- [R64: A gap that keeps reopening in another seat keeps a tight seat from rebuilding its shards](r64-a-reopening-gap-keeps-a-tight-seat-waiting.md)
- [R65: A lease that is cut short wastes a whole reading of the disk](r65-a-lease-cut-short-wastes-a-reading.md)
- [R80: Junk on every vault host of a seat is never wiped](r80-junk-on-every-vault-host-stays.md)
- [R81: Junk that leaves a seat's vaults just enough room to run is never wiped](r81-junk-beside-a-running-copy-stays.md)
- [R86: Shards that are made faster than replicas are rebuilt get no links](r86-shards-outgrow-a-replicas-links.md)

## Wrong answers and lost data
- [W2110: A restore gives up every store's checkpoint with the newest segment](w2110-a-lost-last-segment-gives-up-every-checkpoint.md)
- [W2351: A later `--keep-stores` restore forgets a hole](w2351-a-later-restore-forgets-a-hole.md)
- [W2450: Lists of direct deposits still pay strangers](w2450-lists-of-direct-deposits-still-pay-strangers.md)
- [W2451: `left_out` follows today's inbox](w2451-left-out-follows-todays-inbox.md)
- [W2453: An entry of characters is cut by bytes](w2453-an-entry-of-characters-is-cut-by-bytes.md)
- [W2454: A stopped run of returns declines the rest](w2454-a-stopped-run-of-returns-declines-the-rest.md)
- [W2455: A repeat lists earlier returns again](w2455-a-repeat-lists-earlier-returns-again.md)
- [W2825: A search takes false returns for returns](w2825-a-search-takes-false-returns-for-returns.md)

## Crashes and security holes
- [C2352: `recover --into` turns fresh hosts off](c2352-recover-into-turns-fresh-hosts-off.md)

## Stalls by hostile seats
- [S2920: A slow replica is buried in repeats, and beside f hostile seats payments stop](s2920-a-slow-replica-is-buried-in-repeats.md)
- [S2950: A gateway that has timed no answer waits 800 ms at a silent door](s2950-a-doubled-guess-delays-the-question.md)

## Rebuilds that stop
- [R2701: A host that is silent for three seconds costs a vault its fresh host](r2701-a-brief-silence-costs-the-fresh-host.md)

## Requests that are never answered
- [G2970: An audit of a national ledger gives no verdict](g2970-an-audit-of-a-national-ledger-gives-no-verdict.md)

## Faults in tests and guides
- [T2700: `up --history` times out, since each object takes eight syncs](t2700-a-first-store-takes-eight-syncs-an-object.md)
- [T2702: A starved `status` calls sound wardens silent](t2702-a-starved-status-blames-the-wardens.md)
- [T2703: All tests' servers and loads share one process's part of the CPU](t2703-all-tests-share-one-session.md)
- [T2980: The two-faced attack silences itself before it begins](t2980-the-two-faced-attack-silences-itself.md)
- [T2981: Tests rely on seat 0, which no longer leads a new cluster](t2981-tests-take-seat-0-for-the-leader.md)
- [T2982: The tests of a restore assume that a kill leaves no gap in a store](t2982-a-kill-leaves-a-gap-in-a-store.md)
- [T3023: An endless load may bring no checkpoint](t3023-an-endless-load-may-bring-no-checkpoint.md)
