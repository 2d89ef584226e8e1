# S431: After a surge on a starved machine, leases end

**Fixed,** but for [short periods](r1440-an-overload-outlasts-a-short-slack.md). [A successor in an overload](../a-successor-in-an-overload.md) has the causes that were found later, and the changes.
The tests are `BusyMachines.SoItIsUnderALoadThatOutrunsIt`, `SharedOverloads.*` and `ReadyDeadlines.*`. The run at the end of this page was not repeated. What follows is from before the fix.

**How it showed.** Four seats carried 30,000 requests a second, with a surge to 150,000 for 10 s, on a rebuild period of 40 s. The load average was 100 to 180 on 32 cores.
A statement that was due 30 s after the surge waited 19.3 s. Thirteen successors were given up because they never got ready, and in every seat a replica was restarted on its old disk when its lease ended.
The cluster was whole 127 s after the surge, when the load had ended. All 5.7 million rows were answered, and rightly.

**Found by** run e2 of [the faults against clearing](../faults-against-clearing.md), at 8a15b50f.

**Cause.** Not established for that run. [Too little processor time](../too-little-processor-time.md#still-open) is likely, as in [S370](s370-what-an-overload-still-breaks.md).
With the same seed at 3d560388, at a load average of 40 to 70, the longest such wait was 1.5 s. Both the code and the machine's load differ, so a regression is not ruled out.

The simulator shows one way to get there. Nothing slows the cluster for a successor, which is ready only within 32 blocks of it. In `BusyMachines.SoItIsUnderALoadThatOutrunsIt`, each job of a seat's successors
takes 500 ms, beside 100 requests a second. The first is given up because it never got ready, the lease ends 10 s later, and the old replica is resumed. That test is expected to fail, for the ended lease alone.
With a request every 2 s, the same successor is seated in 5 s. With jobs of 200 ms, the first successor was given up too, but no lease ended.

It showed again at b2c66d52, with no surge: 500 requests a second on a period of 20 s, and three clusters on six cores. Every successor started from the same checkpoint, over 2,000 blocks back, and replayed about 200 blocks a second.
Each was given up after 15 s, one of them as it reached the newest epoch, and the next began at that checkpoint again. Leases ended in several seats at once, and a transfer waited 24.7 s while no fault was played. Every answer was right.

**What was tried.** No fix. [Seating a successor that is behind](../too-little-processor-time.md) once stopped the service, and slowing the cluster on a successor's word would let a hostile seat throttle it.
To rule out a regression, run this at both commits, on a quiet machine:

    tests/faults/faults.py --out DIR --seed e --twins 2 --largest-batch 150 --long 0 --rate 30000 --gateways 6000 --accounts 2000000 \
      --period 40 --segment-bits 16 --seconds 150 --calm 40 --surge 150000 --faults damage_keys,damage_keys,kill,rebuild
