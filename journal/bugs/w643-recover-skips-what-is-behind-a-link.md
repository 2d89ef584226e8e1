# W643: `recover` and `provision` take what they cannot see for absent

**How it showed.** The newest folder of a surviving store was a link to a second disk. `recover` kept 4,096 of 4,624 entries, and said nothing of the link.

**Found by** a model testing the product's surroundings. The other cases were found by the developer.

**Cause.** The search for unread data left out stores. It also passed over a link that stood for a log, a link that led nowhere, a folder that could not be examined, witnesses' copies, a store in an unexpected place,
and a vault host whose configuration could not be read, which alone says where its store is.
Likewise `provision` went by two marks in a home. Without them it wrote over a disk and a witness that had served, and it made one host's disk before it checked the next.

**Fix.** One search, `data_folders_under`, covers every home, every store and every named directory. All that it finds must be read, and whatever it cannot see into is refused by name.
`provision` checks every host first, and writes over nothing but what an interrupted run leaves.

To follow links inside a store was rejected: a sandboxed vault cannot, so a kept store would pass here and fail there. An absent host or store is still taken for lost, since that is what `recover` is for, and its report lists the seats that survived.

**Tests.** `test_nothing_behind_a_link_or_in_a_stray_folder_goes_unread`, `test_provision_writes_over_no_disk_that_has_served`.

**Cost.** Each store is listed once more. A dead link must be removed, and the witness of a host that was added under another name must be named.

**The fix had a bug.** It still resolved the path of an ignored seat's store, so `--ignore-seat` did not get past a link that loops. `test_a_named_disk_does_not_silently_replace_the_directorys_own` found that.
