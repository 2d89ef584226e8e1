# Two tiers of tests, and where their time goes
Topic: Checking and measuring

**The problem.** `make test` took 37 minutes on 32 cores and many hours on two, and needed Ceph and a browser. Nobody had measured its parts. CI only checked that the mutants still apply, so nobody knew how many were killed.

**The split.** `make test` has the unit tests, the scenarios, 40 seeds and twenty real clusters. `make test-all` has the rest. The twenty are a list of names, and not a mark, since pytest imports every file to look for a mark, and some import the heavy packages.

**The first measurement** was on 32 cores, with a warm compiler cache and no lint passes saved. Other work used about a third of the machine, so each figure is too high.

| Stage | Seconds |
|---|---|
| `make test`: building; unit tests, scenarios and seeds; twenty clusters | 112; 83; 78 |
| Building under sanitizers | 118 |
| Models and seeds; the thread sanitizer; the address sanitizer, all at once | 165; 70; 823 |
| The lint, beside those and at the lowest priority | 1,044 |
| 22 mutants, after the lint | 63 |
| The other 863 tests of real processes | 828 |

| Change | Its own gain |
|---|---|
| An agent hashed its program once for each allocator, and files were read into a buffer that grew by steps | Starting four seats takes 6.5 s of processor time in place of 11, in two runs each. Nearly every test starts a cluster. The agents' own share fell from 6.5 to 2.5 s |
| The lint's passes are kept outside the checkout, under a hash that leaves its path out | A fresh clone only preprocesses: 20 s on eight cores for 754 files, in place of most of the lint's time. A new machine gains nothing |
| The lint and the mutants run beside the sanitizers | They use the cores that the longest scenarios leave idle. Not timed apart |

We had guessed that the real clusters were the largest part by far. They are 14 of the 37 minutes, and the address sanitizer and the lint together took 17.

**Not done.**
- Running the lint beside the real clusters would hide it wholly. But those tests are sensitive to time, and no test is tried twice.
- One scenario takes over 11 minutes under the address sanitizer, so that stage cannot be shorter: `Witnessed.ThreeSeatsResumeAfterAPowerCutAtAnyMomentOfATransferOrHandover`. It could be split by its moments.
  That build also has the fuzzers' instrumentation, whose cost to the scenarios was not measured.

**The share of mutants** follows from the hash of `src`, and not of the commit. So mending a test or a page does not draw another share, whose survivors would be a new surprise.
Those that need real processes or seeds are left to `make mutants`. The first two shares had 22 each, and all were killed.
