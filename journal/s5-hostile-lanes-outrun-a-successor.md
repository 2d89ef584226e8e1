# S5: Hostile lanes outrun a successor

## How it showed
f hostile seats fill their lanes' quotas, and answer each fetch with one block, just in time. A successor, or a member that was paused, never catches up. It
takes 30 ms between sites at four seats, or 4 ms at seven.

## Cause
Catching up takes 2 MiB from one seat at a time, and a source that is barely on time keeps its turn.

## Fix
**Open.** Resting slow sources was tried, and was not enough. [The ceiling on a seat's share](s6-doors-raise-each-others-share.md) ended the form in which hostile doors
raise each other's quotas on a quick network, though doors alone still do it at 30 ms. What is left needs fetching from several seats at once, with the lanes' quotas kept below that rate.

## Tests
Expected to fail: `Laggards.SpendLittleOfTheirTimeOnASourceThatIsBarelyOnTime`, and the marked cases of `SoakOutrunSuccessors`.
