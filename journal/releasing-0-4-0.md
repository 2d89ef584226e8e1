# Releasing 0.4.0
Topic: Checking and measuring

What was checked before the release, beside CI. All of it ran on a 32-core machine that other builds and tests kept at a load of 100 to 300, so **no time here is a benchmark.**

## A fixture of ledger version 3
[`version-3.tar.xz`](../tests/fixtures/format-3/README.md) has 276 KB. The programs of f5cdb4db made it, and nothing that is stored has changed since. Its test passed 20 times of 20, three at a time. It also passed with programs whose clocks were patched to run 1,100 days ahead.

- **The first attempt held almost nothing of version 3.** Its script was over in 12 s, so every replica still had only the checkpoint of height 0. The test would have passed by replaying the logs, and never read a page of listings, rights or offers. Now 3,000 reads bring a checkpoint while the offer is open, and a delegation and a handover follow in the logs.
- **It has no kept call.** One takes a turn of the ring, which is 262,144 calls with random digests in every checkpoint, and only unit tests can set a smaller ring. A pinned digest of those pages stands in.
- The stores' checkpoint is from before the raise, since a store takes one a day. Its pages are of the same format as a replica's.
- Keys are text, and the test returns nothing, since a dated key and a return are good for only 30 days.

## Eight compilations
Three of the four that `make spare-seats` adds had never been built. All built with no change, in 110 minutes of processor time for the four.
Each cluster then ran at version 3 and 300 requests a second, while every seat was rebuilt once. The audit and the checker passed, and nothing crashed.

| Seats | Compilations that voted | Answered | Longest wait |
|---|---|---|---|
| 6 | the first six | 7,668 of 7,668 | 150 ms |
| 8 | all eight | 10,087 of 10,087 | 56 ms |

Six seats never start `clang-safe-stack` or `gcc-wrapping`, which is why eight ran too. In `status`, the new names overflow the column `VARIANT`. That is not mended.

`make package` gave `keelhold_0.4.0_amd64.deb`, with all eight: 181 MB, and 741 MB installed. Built again from 320003c9, it was installed in the root below, where six seats paid a transfer and passed an audit. It was not booted under systemd.
CMake, both clients and the package say 0.4.0. The OpenAPI file says `1`, which is the version of its paths, and does not follow releases.

## From 7164d066, under load
    KEELHOLD_RELEASE=DIR /usr/bin/python3 -m pytest tests/cluster/test_rolling_upgrade.py -m soak -k last_release -s

Four seats roll over at 1,000 requests a second, each rebuilt every 40 s. One goes back and forth, and the version is raised. Gateways of both releases share a book. **All three runs passed:** every request was answered, every answer was true to the journal, and nothing crashed.
**In none was the longest wait under a second.**

| To | Shared cores | The old `bench` | The new `bench` | HTTP |
|---|---|---|---|---|
| f5cdb4db | 10 | 1.73 s | 0.28 s | 0.78 s |
| 9afae067 | 4 | 2.28 s | 1.38 s | 1.08 s |
| 9afae067 | 4 | 1.41 s | 0.40 s | 0.64 s |

The released code differs from 9afae067 only in the search for a NACHA return's original. The last two runs were traced, and look like a queue for processors, and not like a stop:

| The old `bench` | Second run | Third run |
|---|---|---|
| Median; p99 | 102 ms; 929 ms | 71 ms; 678 ms |
| Waits of over 1 s | 1,535 of 187,152 | 153 of 185,501 |
| The longest time in which no answer came | 0.26 s | 0.11 s |
| The longest wait was | a statement's | a statement's |
| Most slow transfers came | after the raise, while ordered rebuilds overlapped scheduled ones | before it, as seat 2's agents restarted |

In the third run, a probe that computed for 20 ms each second on the same cores got a fifth of a core at the median, and 6% at worst. In the second, an agent took 1.3 to 1.7 s to start a process.
The cause is inferred, since no run had its cores to itself. Whether this upgrade stays below a second on idle machines is **not shown.**

## A clean Debian 12 root
`debootstrap --variant=minbase --include=make,ca-certificates bookworm`, entered by `pivot_root`, with a fresh clone of eaf2e371. The machine's ccache directory was mounted in it, since four cores could not compile everything in time. So most objects were not compiled there, though all were linked there.

`make demo` installed its packages, built, and passed: 30,000 of 30,000 requests, through 12 rebuilds and an attack, then the clearing day, the payday and the audit. It was interrupted once while it compiled, and started again.
**`make test` was not completed there.** It was stopped after 88 of the 543 steps that build the tests, and had run none.

The cache missed everything until the root had the machine's `LANG`, which ccache hashes. A test that is given its checkout's path in a definition always misses.

## On the final code: ba11cde4
Each of these ran once.

| Check | Result |
|---|---|
| `.ci/run` in a fresh clone, on 32 cores, with most of the compiler's cache and two fifths of the lint's | Passed, in 38 minutes |
| The rolling upgrade from 7164d066, beside the other tests of real processes | Passed. The longest waits of the old `bench`, the new one and HTTP were 0.20, 0.08 and 0.16 s. So the seconds above do not show once the machine has cores to spare |
| The soak test of [W920](bugs/w920-a-young-ledgers-upgrade-fills-a-mount-point.md), with a build of 2f7ca2cf | Passed |
| `make test` in a new clean root, made as above | **Failed** for lack of `xz` and `strace`, which `make` did not install, and by [a race](races-in-the-tests.md#what-is-left). With those two in its list of packages, it passed there, in four minutes after the build |
| The 18 scripts that had reproduced the wrong answers and failures of 0.3.2 | None shows its fault |
