# Three variants of one image

**Problem.** A successor must not fall to the exploit that took its predecessor, yet no variant may be much slower, and
each must run on a Debian 12 machine that has none of the build's packages.

| Variant | Compiler | Allocator | Its own hardening | Layout | Door threads on 32 cores |
|---|---|---|---|---|---|
| `clang-glibc` | clang 19 | glibc | bounds checks in the standard library | lld | 3 |
| `gcc-jemalloc` | g++ 12 | jemalloc | fortify 3, CET marks | GNU ld, sections sorted by name | 4 |
| `clang-tcmalloc` | clang 19, ThinLTO | tcmalloc | CFI of virtual calls, SafeStack, zeroed locals, fortify 2 | lld, functions shuffled | 3 |

All are position-independent, with stack protectors and full RELRO. `cmake/Variants.cmake` has the flags. Their speeds have
not been compared yet.

**Wrong guess.** The third allocator was to be mimalloc, but Debian 12 ships it only as a shared library, which an image's
digest would not cover. tcmalloc comes as an archive. For the same reason OpenSSL, libsodium and fmt are linked statically,
so a fix to one of them reaches a cluster only as a newly approved image.

**What this does not give.** The variants share their source, OpenSSL and libsodium. A bug in the logic is in all three.
