# W17: Lists of images are reported in force when they are not

**Found by** a review at commit cfc5235.

| How it showed | Cause | Fix |
|---|---|---|
| An upgrade from a second machine was ignored by every host | It took its number from its own directory, which had missed the last list | Hosts report the number and digest of their list. Proposing and submitting ask the wardens, and are refused if more than f seats are beyond the new list |
| A withdrawal from a second machine brought back the founding images | It approved that directory's list again | It is refused unless 2f+1 seats confirm that list, or the directory is the hosts' own store |
| So did one that was submitted there after an upgrade from the first | It skips a number, so no host was beyond it | `submit` also refuses if more than f seats have a later list than its directory knows |
| Two submits at once deleted every program | Each removed what only the other listed | A lock on the store |
| Images without a door, or cut short, were approved | Only their diversity was checked | Every compilation needs all three programs, and every file goes through the linker |

No f seats can refuse an upgrade, or they could keep the flaw that let their attacker in. An upgrade must also be possible while the cluster is down. In both cases
`submit` says how few seats confirmed it, and a host that is given a list which it cannot adopt raises the new alarm `images_ignored`.

**Tests.** `test_an_upgrade_from_a_second_machine_is_silently_ignored.py`, `test_lists_of_images_go_wrong.py`.

**Cost.** A host's report has three more fields. `approve-images` takes a few seconds longer, and needs `ld.lld-19`. Withdrawing a list needs the console's key and 2f+1
wardens. A program that links and then misbehaves is still approved.
