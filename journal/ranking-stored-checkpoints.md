# Ranking stored checkpoints
Topic: History

## The problem
A stored checkpoint's name has the date of its period, and its height is only in its manifest. Restores went by the date, and [lost confirmed entries](bugs/w2101-a-restore-passes-over-a-later-checkpoint.md).

## Options
| Option | Verdict |
|---|---|
| Put the height in the name | A new format. Sealed buckets would keep the old names for ten years, so the reader is needed anyway |
| Compare only the newest few dates of each store | Clocks that are ahead for a while can fill any number of dates |
| Pass over dates after the present | The machine that restores may have the wrong clock, and the date comes in the end |
| Read every manifest | Chosen. It rests on no clock |

Each manifest takes three requests. By estimate, ten years of daily ones take 27 s on a bucket, at 20 ms a request and eight at once, and a command ranks a seat's stores two or three times. Hourly ones take 24 times that. It was not measured at that size.
Only the height is kept in memory, since the manifests of 100 million accounts would take 700 MB by then.

## What has no height
A damaged manifest could be the furthest. If it counted so always, one old flipped bit would fail every nightly test for good, and if never, a damaged backup would pass. So it is placed just above the highest checkpoint of an earlier date.
That is wrong only if the newest manifest is damaged and an older one is misdated. A restore then still takes the best that is intact.

A manifest that cannot be read is no finding, so it stops the command.

## A misdated checkpoint's period
A first idea was to tell it by the ledger's time in the checkpoint. But that time was wrong together with the clocks. The checker compares it with the period before instead, at the cost of one listing in a period.
After a leap of one period it cannot tell, and that period gets no checkpoint.

A changed `checkpoint_period` needs no rule of its own. A longer period begins at a date that either has a checkpoint with all earlier entries, or gets one.
