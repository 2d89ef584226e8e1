# The baseline

Topic: Checking and measuring

The tag `baseline` is commit 4177454df99529d7fd1d98e9e087acd300634312. Transfers first settled through rebuilds a few commits
earlier; this is the first that also has `bench/trial.py`, so that later commits can be timed against it in the same way.

30,000 requests a second from 6,000 gateways, 2 million accounts, everything on one quiet 32-core machine. Three runs each, and
every request was answered.

| `bench/trial.py` | p50, ms | p99, ms | Longest gap, ms | Replicas' cores |
|---|---|---|---|---|
| `--seconds 10` | 23.0, 22.0, 19.5 | 199, 270, 262 | 92, 84, 110 | 11.3 to 12.3 |
| `--seconds 10 --replicas 7` | 112, 133, 147 | 1,458, 1,180, 1,343 | 424, 210, 295 | 17.7 to 18.2 |
| `--seconds 15 --rebuild-period 20s` | 25.1, 21.8, 23.6 | 319, 145, 188 | 166, 97, 77 | 13.1 |

A replica used at most 194 MB, and a successor voted 2.2 s after its start, 1.25 s of which is the predecessor's draining.
