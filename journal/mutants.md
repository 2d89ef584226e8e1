# A test and a mutant for every check that safety rests on

Topic: Checking and measuring

Every check that safety rests on has a unit test that gives one component an input which is wrong in that one way. It also has a mutant, a patch that breaks the check
and names the test that then fails. `make mutants` plants them all, and `make test` fails if one no longer applies.

## The problem
At f2905ea we had five planted bugs, and the tests caught them all. Then a review planted twelve others, and nine passed every test. We had left the rules of agreement
to the scenarios and the simulator: `src/ordering` had 15 unit tests, and none of them built a vote.

To measure the gap, we went through the code line by line and wrote a mutant for each check. We drew 60 at random from the 445 that apply at f2905ea, and ran that
commit's tests on each: the unit tests of its layer and of the layers that use it most, the scenarios, and 300 seeds. The tests of real processes, the sanitizers and the
fuzzers were left out, for lack of CPU.

| First to fail at f2905ea | Mutants of 60 |
|---|---|
| A unit test | 25 |
| A scenario | 7 |
| One of 300 seeds | 5 |
| Nothing | 23 |

Among the survivors: a proposal needs no certificate, one seat may come twice in a certificate, an earlier incarnation counts as a member, and a commit vote counts after
its lease has ended.

## Options
| Option | For | Against |
|---|---|---|
| More seeds, and a cleverer attacker | Finds faults that nobody thought of, and we did that too | A broken check shows only if an input has that one flaw and the flaw then leads to a wrong answer. One check often hides the loss of another |
| A scenario for each check | The whole cluster is real | The test must steer a cluster into the one state where the check matters, and cannot see what a replica ignored |
| One component, with the test playing its peers (chosen) | The input has exactly one flaw, and its twin without the flaw must be accepted. The 77 tests of ordering take under a second | Says nothing of how components are joined, so one whole `Replica` is tested in the same way |
| Generated mutants alone | Needs no list, and shares none of our blind spots | Most survivors change a timeout or a retry, and somebody must read them all on every run |

The new tests use seven seats. At four, f+1 equals 2f, and a majority equals 2f+1, so a wrong quorum can be the right number.

## Checking the list with a blind sweep
Whoever writes both a test and its mutant proves little about the bugs that they did not imagine. So, once, a script made 945 mutants of 25 central files: it deleted a
statement or an early return, moved a comparison by one, or swapped `min` and `max`. It ran only that layer's unit tests, and 423 survived. We read them all. Nearly all
change pacing, retries, caches or bounds on memory, or are for the scenarios to catch. These were gaps, and have tests now:

- The log file that holds the votes could be removed when none of its blocks was needed.
- A summary could list each batch under the wrong number, and a lane could forget its executed tip.
- A request could be given its neighbour's result, since every unit test had one request in a batch.
- A seat, lane or operator index that is one too high was tried nowhere.

The script is not kept: without a reader its result means nothing.

## What we got wrong
- We expected to find checks that were missing. We found none: every gap was in the tests.
- The warden's tests cut its power after every order, and we believed that this showed it saves before it acts. A warden that did not wait passed them all. The new test
  stalls the save.
- No unit test showed that a running agent refuses a stranger, or that a warden checks its agent's key. The functions that decide were tested, and the lines that call them were not.
- A fake log that syncs at once must also wake the logic, as a real one does. Until ours did, a vote could be missing merely because nobody had polled. The accepted twin
  showed this: it failed too.

## After the fixes of the last round
At 2caefa8 all 1,047 were run, without the searches of seeds. Eight survived, and one named a test that had been renamed. Seven more could not be judged on that machine. Most of the eight had been hidden by a later fix that covers
the same fault another way: a warden that takes its state from its agents no longer needs its own file mended, for one. Each now has a test that kills it, and two were changed to take out both defences.
The 114 that were new, changed or near a fix were run again at de103ed. One survived, which was then changed in the same way.

## What it costs
A mutant is one file compiled without optimization, one link and one test. Eight workers did about 90 a minute on a busy machine. Patches are applied by their contents, since
`patch` with fuzz can put a mutant on a similar line, where it tests nothing.
