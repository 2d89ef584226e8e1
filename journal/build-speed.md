# Making builds and checks cheap
Topic: Checking and measuring

**The problem.** At 607c68a6 the default programs and tests took 4,560 s of compiling, by ninja's log, and 509 of 608 files include `protocol/request.hpp`. A change of format touches that header again and again.
The 74 files of scenarios took 1,256 s of it, and the simulator 559 s. Only the mutant runner used ccache.

**How each change was measured.** In CPU seconds of single files, with clang 19, on 32 cores that other builds kept busy. The same file varies by a fifth there, so only large differences count.

## Where the time went
`-ftime-trace` on eight files showed that the optimizer was not the problem. A small scenario took 13 s: 7 s to parse headers, 3 s for the templates that they instantiate, and 3.7 s in the back end.
Almost none of that last part was the test. The fixture's implicit destructor destroyed a `World`, so each file compiled the destructor of every class in the product.

| Change | What it gained by itself |
|---|---|
| A precompiled header for the simulator and the scenarios: GoogleTest and `sim/world.hpp` | Two scenarios went from 17.3 and 13.2 s to 8.2 and 5.1 s, and `nemesis.cpp` from 16.2 to 6.5 s. The header takes 11 s and 90 MB, once. An earlier trial on six scenarios took 110 s plain, 92 s with only the standard headers precompiled, and 54 s with the project's |
| One for the unit tests | `doors_test.cpp`: 4.7 to 3.2 s |
| One for the product's layers: standard containers, `journal_entry.hpp` and `verifier.hpp` | `log.cpp`: 9.5 to 6.8 s. `warden.cpp`: 10.7 to 9.8 s, since its time goes to its own codecs |
| The destructors of `World`, `Process` and `Scenario` out of line | Up to 3 s of back end in each scenario. With the header, the 74 files average 4.4 s, where they took 17 |
| `mesh_frame` out of line | 2.6 to 3.0 s in each file of the attacker, for the encoder of every peer message, which hardly any of them calls |
| `Cluster`'s constructor out of line | 0.4 s for the codec of `Genesis`, in each of 545 files. With precompiled headers only GCC's compilations and the lint still gain it |
| `as<Kind>()` by `get_if` | `std::visit` cost 0.13 s for each kind in each file, and the attacker and the simulator had a copy each |
| `Equivocation` in `protocol/ballot.hpp` | No time in any one file. The messages of doors and agents no longer include those of ordering, so a change to ordering rebuilds less |

Together, a cold build of the default programs and tests took 2,350 CPU s, for a tree that had grown by about 30 files.

## A rebuild after a change to `request.hpp`
The target was to rebuild the default programs and tests, after a real change to `protocol/request.hpp` and with no cache, in at most 0.6 of the time that 607c68a6 takes.
At 52ce614e the median rebuild takes 0.52 of that time, which meets the target. One of the three pairs of runs missed it, at 0.63, and another only just met it.

| | 607c68a6 | 52ce614e | Ratio |
|---|---|---|---|
| Median rebuild | 205.0 s | 105.6 s | 0.52 |
| First pair, the worst run of each | 212.7 s | 134.8 s | 0.634 |
| Second pair, the median of each | 205.0 s | 105.6 s | 0.515 |
| Third pair, the best run of each | 157.9 s | 94.4 s | 0.598 |
| CPU seconds, median | 6,179 | 3,033 | 0.49 |
| CPU seconds, worst run | 6,440 | 3,946 | 0.61 |
| Cold build with configuring, one run | 234.4 s | 148.6 s | 0.63 |
| Build steps in the rebuild | 561 | 805 | 1.43 |

52ce614e also has more code: 747 `.cpp` files, against 608. So this compares the two trees as they are, and not the changes above alone.

**The method.** Both commits were built on a quiet 32-core machine (AMD EPYC) with `make configure && CCACHE_DISABLE=1 cmake --build build -j 32`, which is the cold build in the table.
Then this ran three times in each checkout, in turn, starting with 607c68a6, with no warm-up:

    set -o pipefail; export CCACHE_DISABLE=1
    echo "namespace keelhold { inline constexpr long touched_$(date +%s) = 1; }" >> src/protocol/request.hpp
    cmake --build build -j 32 | tail -n 1

The machine ran nothing else, but it was a virtual one on a shared host, and both commits got faster from run to run, by a quarter or more in all.
So the gain is clear, since the worst run of 52ce614e beat the best of 607c68a6, but three runs do not show that the ratio stays under 0.6.

## Sharing one cache
The presets' launcher, `scripts/cached-compile`, sets ccache's `base_dir`, so clones and the mutant runner's copies share objects. Precompiled headers got in its way four times.

- **They hold absolute paths.** A header from another checkout would make clang read that checkout's files, which in the mutant runner may have a bug planted. So they never go through the cache. ccache hashes a constant in their place (`pch_external_checksum`).
  That is sound because CMake also passes `-include`, so the preprocessed text, and the list of files that ccache checks, have all that the header has. It would not be sound with GCC, whose preprocessor prints only the header's name.
- **ccache 4.7 leaves the path after `-Xclang -include` absolute.** The first trial in a second checkout missed 434 of 449 files. The launcher now rewrites it.
- **CMake writes absolute paths into the header** unless each is given in angle brackets.
- **CMake marks it as a system header**, which would have silenced the warnings of every header in it, `-Wswitch` among them. `CMAKE_PCH_PROLOGUE` is emptied.

The command line had a precompiled header before, and so had never been cached: ccache refuses those without `sloppiness`.
`tests/test_cached_compile.py` checks that a second checkout hits, that its header names only its own files, and that an edit inside the header misses.

## Tried, and left out
| Option | Numbers | Why not |
|---|---|---|
| Unity builds for the three other compilations | Eight files of ordering went from 43 to 20 s | Five of ten folders did not compile, since tunables and helpers have local names such as `doublings_max`. Each new clash would show only in those compilations, an edit would rebuild its whole group, and the shipped code would be inlined differently |
| A precompiled header for GCC | Ten files went from 35 to 29 s, and the header took 7 s and 124 MB | It needs a true checksum for the cache. And GCC's builds are what finds a missing `#include` that clang's header hides |
| All the peers' messages in the layers' header | `log.cpp`: 8.5 s, against 6.8 s without | No gain, and any change to a message would rebuild everything |
| Scenarios at `-O1` or `-O0` | 6.9 and 4.5 s, against 8.2 s | The linker takes the first copy of an inline function, which is the test's, so the product's code would run unoptimized in the tests. Removing the destructors gained as much |
| Hiding `Replica` from `sim/process.hpp` | Not built | Once the destructor was out of line and the header precompiled, it would only spare rebuilds |

## The lint
Files of 607c68a6 are exempt, and `scripts/old-files.txt` lists them. Asking git each time would follow moves without help, but gives another answer in a tarball or a shallow clone, and takes a file for new once half of it has changed.
clang-tidy takes about 6 CPU s for a file, so a pass is remembered under the hash of the preprocessed text. Headers are checked alone. That shows that each compiles by itself, and keeps findings in old headers out.
flake8 is Debian's, and Ruff is not in Debian 12.

## The mutant runner
Splitting `Replica` and `Ingress` made 49 mutants stale, and their patches were rewritten. Matching by tokens, in any file, would have applied 23 of them: 22 exactly as they were rewritten, and one in the right place, with a name that had changed.
The danger is a mutant that lands on a twin of a check that was deleted. So it leaves its file only for a match of eight tokens or more that is unique in the tree, never goes into the frozen copy of format 1, and is reported as `followed`.

The runner made a copy of the tree for each core, and kept them all. Now it makes one for every six mutants, plants in the clean copy too, and keeps only that.

## The whole run
- The six builds ran in five stages, each of which ended with one slow file on an idle machine. Three now run at a time, the longest first.
- A unit program was one job of ctest, and `unit_client` and `unit_net` took 87 s each without a sanitizer. Each program now has a shard for every three files. A job for each test would balance better, but prints thousands of lines.
- pytest-xdist hands a worker up to two dozen consecutive tests at once, so one worker could get most of the attacks. It now hands out one at a time, in a mixed order, so that heavy neighbours do not run together.
- The tests of real processes still run alone, and as many at once as before, because they are sensitive to time.

These four changes of the whole run were not timed one by one. The seven shards of `unit_net`, with those of four other programs, passed in 34 s on four cores.

## Checking a change
`make check` asks ninja which programs link an object that was compiled from a changed file. A rule by folders would miss that the ledger is in 15 of the 23 programs.
An edit to a file of the audit and one of the console took 150 s on four busy cores, with the scenarios, 50 seeds and two mutants.
