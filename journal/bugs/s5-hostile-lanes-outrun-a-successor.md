# S5: Hostile lanes outrun a successor

## How it showed
f hostile seats filled their lanes' quotas, and answered each fetch with one block, just in time. A successor, or a member that was paused, never caught up. It
took 30 ms between sites at four seats, or 4 ms at seven. At 30 ms, hostile doors alone did it.

## Found by
A review of the code, with scenarios in the simulator.

## Cause
Catching up took 2 MiB from one seat at a time, and a source that was barely on time kept its turn. Each seat's quota had a ceiling, but their sum grew with the
cluster, and nothing tied it to the rate of fetching.

## Fix
Resting slow sources had been tried alone, and was not enough. There are now three parts.

**Several seats are asked at once** (`recovery/batch_fetcher`). The executed batches are one stream, which is the same at every honest replica, so a request can name a range of it
in bytes. A replica asks for up to 16 ranges of 2 MiB, two of each seat at a time. Ranges of blocks were rejected on paper: the asker does not know the blocks' sizes, and the attacker chooses them.

**A slow source costs little.** While it holds one range, the later ones go on arriving. If its reply is late or lacks a batch, the range goes to another seat, and it
rests for 3 s. A late reply is still taken. The quickest seat is asked first, and if all rest, the one that has wasted the least time.

**All lanes together have a ceiling,** which `protocol/limits.hpp` derives from the rate of fetching. The build fails unless it is six times the peak.

| With 30 ms between sites | MB a second |
|---|---|
| From two honest seats, the fewest that can be ahead | 176 |
| Beside a source that is barely on time | 209 |
| The ceiling: half of the lower, less 8 for short blocks | 80 |

A request counts as at least 384 bytes, so that the ceiling also bounds what must be executed: about 208,000 requests a second. At the ceiling, only seats that have had more than an equal part wait.

## Tests
`CatchUpRates.*`, `SoakCatchUpRates.*`, `Laggards.SpendLittleOfTheirTimeOnASourceThatIsBarelyOnTime`, `SoakOutrunSuccessors.*`, `LaneShares.AllSeatsTogether*` and `LaneShares.NorDoTheyOutrun*`.

## Cost
`FetchContents` and `Contents` have new fields. A replica that is far behind holds about 40 MiB of replies, where it held 2.

The ceiling holds for honest load too: about 208,000 requests or 1.6 million transfers a second, which is what four seats had before. Larger clusters now have no more.

The rates in the table are calculated, and were checked only in the simulator, where executing takes no time. The fix assumes that a replica which only executes is faster than the ceiling,
and that sites are less than about 80 ms apart, there and back.
