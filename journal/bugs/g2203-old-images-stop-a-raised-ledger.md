# G2203: Images that are older than the ledger stop every payment

**Found by** a model testing recoveries.

**How it showed.** The images of 0.3.2 were approved at version 3, or the version was raised just after they were. A period later every replica, door and vault was down.

**Cause.** Images stated no version. `raise-version` asked only the processes that ran.

**Fix.** `scripts/prelink` marks each program with the newest version that it runs. A program without the mark runs version 3 if it has the delegation's domain string, as all of 0.4.0's do and none of 0.3.2's, and otherwise 2. `approve-images`, `submit` and `up --images` compare that with the ledger's version. `raise-version` requires every host to have the directory's list, and that list to run the new version.
A field in the signed list would have been simpler to read, but motions never change, and older agents must decode the list.
A model that tried this fix found that it passed 0.4.0's images for a ledger that had opened at version 3. They know those rules, but cannot read a genesis file that states a version. Nor can they read a ledger that this release has recovered. And `up --images`, with no replica to ask, took an unknown version for the first. All three are refused, and a raise that says `already` notes the version too.

**Cost.** Older images can be approved only where the wardens can be asked. A raise needs the directory's `images` to be current. Agents do not check: a list that one office has approved and not yet copied to the hosts is unknown to another office that raises.

**Tests.** `test_images_older_than_the_ledger.py`. The mutants are `older-images-approved` and `version-raised-beyond-the-images`.
