# W1322: Junk hides an object in a bucket

**How it showed.** With 16,000 junk versions of one key, its listing failed for good, so the object could be neither read nor repaired. By reading, 900 long keys full of `&` did the same to a whole folder. Both take a stolen key.

**Found by** a model reviewing the code, with a mock of S3.

**Cause.** A listing of versions gave up after 16 pages, and S3 lists the oldest last. A page could have 4 MiB, and escaping makes 1,000 keys up to 6 MiB.

**Fix.** The listing goes to its end, and bounds what it keeps instead: 4,096 versions of the lowest 2,048 names, which are each name's newest and its oldest. Junk only ever lies on top of an object that was once intact.
Readers try the original right after the current copy. Before, a vault got down to it at 16 versions a try, and `audit --store` never did. A page may have 16 MiB.

**Rejected.** Skipping the rest of a key's versions. A repair could then go on, but an attacker that has collected every seat's key could hide an entry everywhere. S3 has no way to ask for the oldest version.

**Cost.** Time now grows with the junk on that one object: one request for each 1,000 that the thief has made. Under 2,048 junk names, the object can be read but gets no new copy.

**Test.** `test_junk_hides_no_object`, in which a relay lists the junk. We also wrote it to radosgw once: 900 long keys, and 12,983 versions, through which `store verify` read in 1.1 s.
