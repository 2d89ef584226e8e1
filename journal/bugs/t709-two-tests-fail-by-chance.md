# T709: A test of the pace and a fuzzer fail by chance

**Found by** a run of CI beside other work. A second model compared both replacements with the old tests.

| Test | How it showed | Cause | Now |
|---|---|---|---|
| `Meshes.LargeMessagesAreReadAtAPaceInBytes` | It ran out of its 60 s under the thread sanitizer | It was written when its 300 MB took a few seconds. Bulk has since got a pace of 10 MB a second, so it took 29 s on an idle core | It waits for the bulk connection, and sends a sixth as much, which must still take over 2 s. `BulkThatNobodyAskedForIsReadAtASlowerPace`, which had taken 40 s, likewise sends a third |
| The fuzzer `commands` | It found a call that was `known` under a key that is not its entry's | [All forms of a key are now one](w661-a-key-in-another-form-pays-again.md), and differ in their digests' last four bytes. The invariant still compared whole digests | A known call must have the entry's stem, and one that executes its whole digest |

**Cost.** None.
