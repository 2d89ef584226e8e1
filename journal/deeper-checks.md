# Fuzzers, sanitizers and a model that fit in every test run

Topic: Checking and measuring

**Problem.** The codec is one small function of the types, so fuzzing it alone would show little. What an attacker can do is send a
message that decodes, at the right moment, or leave a disk whose checksums are right. And checks that run only on request rot.

**Fuzzing past the decoder.** A made-up message is nearly always of the wrong epoch, height or query, and is dropped at once. So an
input is a script that twists the honest messages of the moment, in the simulator's whole cluster, and signs them again. That costs
speed: 2 to 10 inputs a second, against 10,000 for the codec, on a busy machine. Replaying recorded traffic to a lone replica was
rejected on paper, since its own changed votes would make the recording wrong. So was one cluster for many inputs, whose failures would not replay.

| Found | In | Fix |
|---|---|---|
| `[!` in a configuration file trips an assertion of toml++ 3.3 | the first 10 s | The assertion is off, and the parser's own error follows |
| `seat = é` reaches `__builtin_unreachable` there | the first 5 minutes | The file is first parsed with a stand-in for such letters |
| An empty receipt hands libsodium a null pointer | the first 10 s | Checked before the call |

That is little fuzzing so far: one to twelve minutes for each parser, and a few thousand scripts for each kind of link. The sanitizers found
nothing in the unit tests, the scenarios, the seeds or a real cluster. A race that was planted in the job queue failed the cluster's test.

**What reading found, and the fuzzers had not.** Nearly all of it is input that is well formed and costs too much, which no fuzzer
looks for. [Three more](sandbox.md) were in the wipe. Times are from a busy machine. "Late" is the 99th percentile of a 1 ms timer on the
thread that votes, in a process with nothing but its mesh; with no attacker it was 0.4 and 2 ms in the two runs.

| From | Input | Before | Now |
|---|---|---|---|
| Anybody, with no token | A 64 KiB trailer after a chunked HTTP body | Beast threw from a handler, and the gateway ended. Shorter ones counted as headers | 413, or ignored. The `http` target is new |
| A faulty warden | 512 fresh leases as the news of each new link, 45 links a second | The thread was full, and 240 ms late | Each seat's news is checked at a pace: 3 ms late |
| Any peer | Unasked replies of 70,000 empty batches, which that thread must free | 64% of the thread, 72 ms late | At most 256 parts in a message. A flood of those still takes 37%, but is 4 ms late |
| A gateway | Each id a whole window above the last | 24 times the execution time of a plain transfer | Gaps go a word at a time: 3 times, for two entries |
| A survivor's disk | A log with a terabyte of holes at its end | `recover` searched it all for a later frame, and named no seat | An end longer than any write is damage, and `recover` names the seat |
| A faulty warden | Another seat's number, and escape codes in an alarm | `status` printed them | Neither is kept |

**One build for fuzzers and sanitizers.** It takes about 25 minutes of one core, so a second was too dear. The price is that the
tests carry the fuzzer's instrumentation, and a seed takes over ten times as long. The thread sanitizer builds only the image and
the tests of `src/io`, in about 7 minutes. It runs inside the real sandbox.

**The model.** The first let each replica change view by itself. That had 355,748 states for one height and two views, and three views, or
two heights, did not finish in 40 s. With one view at a time, and every new view that a Byzantine leader could assemble merged into one set
of allowed blocks, three views have 67,404. Two heights, two views, a pipeline of two and a handover, all at once, still did not finish in
40 s, so the sizes are checked in pairs.

**Cheaper seeds.** A profile was flat but for 14% in glibc's allocator. With tcmalloc, 60 seeds took 38 and 38 s against 43 and 51, with
the same counts of every event. Nothing else was worth a weaker seed.
