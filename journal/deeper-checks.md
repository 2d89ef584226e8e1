# Fuzzers, sanitizers and a model that fit in every test run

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

**One build for fuzzers and sanitizers.** It takes about 25 minutes of one core, so a second was too dear. The price is that the
tests carry the fuzzer's instrumentation, and a seed takes over ten times as long. The thread sanitizer builds only the image and
the tests of `src/io`, in about 7 minutes. It runs inside the real sandbox.

**The model.** The first let each replica change view by itself. That had 355,748 states for one height and two views, and three views, or
two heights, did not finish in 40 s. With one view at a time, and every new view that a Byzantine leader could assemble merged into one set
of allowed blocks, three views have 67,404. Two heights, two views, a pipeline of two and a handover, all at once, still did not finish in
40 s, so the sizes are checked in pairs.

**Cheaper seeds.** A profile was flat but for 14% in glibc's allocator. With tcmalloc, 60 seeds took 38 and 38 s against 43 and 51, with
the same counts of every event. Nothing else was worth a weaker seed.
