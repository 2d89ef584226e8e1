# Four compilations, and a layout for each process

Topic: Rebuilds

There are four compilations of the source, and seat s may run only the one built for group s mod 4, so at most f seats ever share one. An image holds
relocatable objects, and the agent links one with an allocator, in a random order, each time that it starts a process. A rebuild changes the allocator, and any
start changes the layout.

## The problem
The first design had three variants, and each seat went round them. So two of four seats always ran the same bytes. A crash moved a seat on to the next variant,
so in a review three crashes steered all four seats to one, and 15 incarnations ran 3 distinct programs. Over half of each program was the same prebuilt OpenSSL and libsodium.

## Which seats run what
| Group | Compilation | Compiler | Its own hardening | Door threads on 32 cores |
|---|---|---|---|---|
| 0 | `clang` | clang 19 | bounds checks in the standard library | 3 |
| 1 | `gcc` | g++ 12 | fortify 3, CET marks | 4 |
| 2 | `clang-cfi` | clang 19, ThinLTO | CFI of virtual calls, SafeStack, zeroed locals, fortify 2 | 3 |
| 3 | `gcc-zeroing` | g++ 12 | zeroed locals, registers zeroed on return, bounds checks, fortify 2 | 3 |

Each can be linked with glibc's allocator, jemalloc or tcmalloc, which makes twelve variants. Three compilations can never do, since 3f+1 seats
put f+1 on one of them. Four always do: the largest group has 1 of 4 seats, 2 of 7, and 4 of 13.

| Option | Verdict |
|---|---|
| Wardens agree on who runs what, so that a seat also changes its compilation | Not built. A rebuild would wait for other seats, and a predecessor and its successor hold two compilations at once, so four would not be enough |
| The seat's number picks a position in the approved list | Not built. Hosts get a new list at different times, so a list in another order puts one compilation on two groups |
| The list names each compilation's group, and is compared with the list before | Not built. A host can be two lists behind |
| **The build writes the group into the object, and the agent checks it** | Chosen. It holds for any mix of lists, and needs nothing from a warden |

A list is also refused, when it is proposed, submitted or adopted, unless every group has two variants and no program is in it twice.

The price is that a seat keeps its compilation. An exploit that fits one compilation, and depends on neither layout nor allocator, takes the same seats again after each
rebuild. Those are at most f, which the protocol bears. Moving seats round would offer that exploit every seat in turn.

## Linking at each start, or ahead of time
| | At each start (chosen) | Ahead, when an image is approved |
|---|---|---|
| Trusted on a host | Also `ld.lld-19` and its LLVM library, which read only approved bytes | Nothing more |
| Supply of layouts | Endless | A seat uses 90 a day for its replica, and as many for each shard. An attacker who causes crashes uses them up |
| Stored | 101 MB for all compilations (60 MB before) | 9 MB a layout, so 0.8 GB a day for each replica and each shard |
| Who knows a layout before it runs | Nobody | Whoever can read any copy of the store |
| Cost of a start | 0.18 s of CPU | None |

The right column is arithmetic; it was not built. The 0.18 s is `keelhold relink --out`, which reads, hashes and links as an agent does. It was the same for all
four compilations, and took 0.24 to 0.39 s of wall time on a machine with four times more work than cores. An agent does it on a worker thread.

`scripts/prelink` stands in for the build's link. It runs link-time optimization once, and merges the start files, the sanitizers' runtimes, OpenSSL and libsodium into one object whose
sections stay apart. So a host needs no compiler and no development package. Code, constants and data are shuffled; constructors are not.

A lease shows the program's digest to every peer, and lld's shuffle takes a seed of 32 bits, which a patient attacker could find from that digest. So a layout has 128 bits, which feed four
shuffles in a row. The seed is the program's build id, and shows in `keelhold status`, so that `keelhold relink` can make the same bytes again. It is logged only once the process has ended.

## Speed
Seconds of CPU that each replica of one cluster used for 80,000 requests at 10,000 a second, in two runs for each row. Every seat was rebuilt between rows. Seat 0 led at first.
The machine was overloaded, so compare only within a run, and read nothing about latency into this.

| Allocators, by seat | `clang` | `gcc` | `clang-cfi` | `gcc-zeroing` |
|---|---|---|---|---|
| glibc, jemalloc, tcmalloc, glibc | 4.91 | 5.07 | 4.99 | 4.86 |
| the same | 5.34 | 5.21 | 5.22 | 4.98 |
| jemalloc, tcmalloc, glibc, jemalloc | 4.22 | 4.25 | 4.21 | 4.02 |
| the same | 4.52 | 4.67 | 4.71 | 4.34 |
| tcmalloc, glibc, jemalloc, tcmalloc | 4.55 | 4.63 | 4.35 | 4.30 |
| the same | 4.05 | 4.30 | 4.18 | 3.92 |

Within a run, the slowest variant used at most 10% more than the fastest. What shuffling itself costs was not measured. The fourth compilation adds about 500 core-seconds to a clean
build, of which a third is the drill images' attack code. Other allocators cost no compiling.

## Wrong guesses
- `--gc-sections` in the prelink made the objects smaller, and the programs started. But with `--relocatable`, lld takes `.eh_frame` for an unused section, so no exception could have been
  caught. It showed only in a list of the sections' sizes. The last link collects the garbage now.
- lld ignores `--strip-debug` with `--relocatable`, which left an object at 28 MB. `llvm-objcopy` brings it to 14 MB.
- Confining a seat to its own variants did not yet make every rebuild change the variant. After three quick crashes an incumbent moved on to the next variant, which was the one that its
  successor had been given. It now skips that one.
- The third allocator was to be mimalloc, but Debian 12 ships it only as a shared library, which an image's digest would not cover. For the same reason OpenSSL, libsodium and fmt are
  linked statically, so a fix to one of them reaches a cluster only as a newly approved image.

## What this does not give
All compilations share their source, so a bug in the logic is in every seat. They also share Debian's OpenSSL and libsodium, which were compiled with one section for each file: their files
move, but the functions within a file keep their distances. The two compilations of one compiler have much code in common. [The threat model](../docs/auditor/threat-model.md) has the rest.
