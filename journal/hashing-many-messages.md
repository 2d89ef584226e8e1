# Hashing many messages

Topic: The ledger and its gateways

## The problem
A single transfer costs each replica about 14 compressions of SHA-256 for its entry, its result and their trees. A checkpoint of 100 million accounts costs 17 more for each transfer since the last.
A block of one hash waits for the block before, so one hash at a time leaves the core half idle. A prototype hashed sixteen in step with AVX-512, at 19 ns a compression in place of 42.
But it was SHA-256 written here, and we take cryptography from libraries.

## Options
Nanoseconds for a message, in one or two runs of a loop on a busy Zen 5. Short messages went 64 at a time, and long ones 16.

| | 50 bytes | 110 | 180 | Each 64 of a long one |
|---|---|---|---|---|
| OpenSSL, given each message in three parts | 61 | 102 | 143 | |
| **OpenSSL, given the whole message** | **54** | **77** | **111** | 36 |
| **OpenSSL, with messages taking turns of 64 bytes** | 53 | 79 | 105 | **27** with four, 28 with two |
| OpenSSL's compression, with padding written here | 32 | 57 | 85 | 27 |
| Intel's libipsec-mb 1.3, with AVX-512 | 70 | 78 | 100 | 14 |
| The same with AVX2 and the SHA instructions | 70 | 92 | 104 | 25 |

So short messages are put together first (`MessageList`), and long ones take turns (`sha256_each`), which lets the processor overlap them. Each saves a quarter, with OpenSSL's ordinary calls.

## Why not the others
- **libipsec-mb** was our first guess. It gains nothing on short messages, and refuses those of 64 KiB, while a checkpoint's pieces have about 512. Its unchecked entry point hashed 64 KiB rightly, but agreed digests should not rest on a call that the library forbids.
  Any use of it also links 12.7 MB of code into a program, which would be the same in every variant.
- **AVX-512** would not have helped where it matters: none of the 77 machines of the third national run had it. [The prototype](alternatives/sixteen-hashes-in-step.patch) is kept.
- **Our own padding** would save about 180 ns for a request, on the executor's second thread, which does not limit it. [As before](a-cheap-executor.md), that is not worth a piece of SHA-256 written here.

The same rule took out a SipHash-1-3 that another prototype had written inline. [The executor](an-executor-that-is-late.md) now asks libsodium for one hash of a call's key, in place of five.
