# The first figures without dials, debts and the flood's limits together
Topic: Checking and measuring

**The question.** Each change had been timed alone, on a machine that other work kept busy. What do they give together at peak?
**The answer is not known yet, and one sign is bad:** when the host withheld a fifth of the cores, the new code was slower across sites than 7164d066.

**Method.** 7164d066 and a draft with all of those changes took turns on one 32-core AMD EPYC, three runs each. Every answer across sites was checked, and no request went unanswered. The draft ran ledger version 3 across sites, and version 2 on one site.

    bench/across_sites.py --cores 32 --rate 30000 --gateways 6000 --rebuild-period 60s --segment-bits 16 --at 5 --trigger attack:KIND
    bench/latency.py 7 7:silent 7:flood-carefully --seconds 24 --rebuild-period 20s

The host withheld between 0 and 10 cores, and latency followed that more than the code. So here is every run's p99 in ms, with the cores withheld in brackets.

| Seven seats | 7164d066 | New |
|---|---|---|
| Across sites, two silent | 680 (3.2), 1,638 (4.7), 2,261 (7.7) | 590 (0.5), 4,784 (7.7), 3,178 (10.2) |
| Across sites, `flood-carefully` | 918 (2.4), 958 (3.0), 2,785 (6.8) | 492 (0.0), 5,177 (5.5), 4,030 (6.7) |
| One site | 262 (3.8), 401 (3.9), 729 (5.1) | 45 (0.2), 150 (1.9), 1,278 (7.9) |
| One site, two silent | 231 (0.9), 266 (4.9), 1,032 (7.3) | 999 (4.1), 487 (5.1), 508 (5.8) |
| One site, `flood-carefully` | 582 (1.4), 1,737 (3.5), 1,966 (4.4) | 573 (2.8), 1,540 (5.5), 1,180 (6.3) |

| Across sites | 7164d066 | New |
|---|---|---|
| Dials beside silent seats, those of rebuilds included | 49,000 to 84,000 | 30,000 to 40,000 |
| Sends a row | 1.10 to 1.15 | 1.14 when little was withheld; else 1.26 to 1.35 |
| Changes of leader under the flood | 4, 2, 4 | 2, 0, 0 |

**Later, on a quiet machine,** with three runs each. Times are the median p99 and the worst, in ms.

| | 7164d066 | With f+1 doors |
|---|---|---|
| Run A at 20,000 a second | 2,982 and 4,325 | 1,114 and 1,163 |
| Its sends a row; dials; calm after | 1.32; 67,000; never, three times | 1.19; 157; 34 s, never, 3 s |
| Run B | 7,995 and 42,467. Two runs lost cores to the host, and the quiet one had 5,439 | 4,784 and 6,357 |
| Its sends a row; dials; calm after | 1.26; 72,350; never, 28 s, never | 1.34; 281; 12, 16 and 20 s |
| 13 seats on one site at peak, with a period of 26 s: every run's p99 | 573 when quiet; 5,571 and 53,477 with cores withheld | **2,196, 3,179 and 3,342,** all quiet |

[Races and trials](races-and-trials.md) took up the copies and the thirteen seats.

**What we take from it.**
- In the two pairs with equal theft, the new p99 was 2.1 and 1.4 times the old. It sent twice as many extra rows there.
  The likely cause is that [a hedge now reaches f open doors](no-dials-for-lateness.md#what-it-costs), where it mostly reached one. That was not traced.
- So ending the dials is not enough. Copies are still work that lateness adds, and the mechanism that replaces hedges and canaries must be timed on starved processors first.
- No ratio for a quiet machine follows, since 7164d066 had no quiet run. Even the new code's quiet run beside silent seats, at 590 ms, is far from the aim of 150.
