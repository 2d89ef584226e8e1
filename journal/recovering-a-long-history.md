# Recovering a long history

Topic: Operators

**How it showed.** `recover` took a seat with over 4 million segments for a hostile one, which is 101 days at peak. It also refused a seat with over 512 folders, which is about 1 TB in shards of 2 GB,
and advised naming the disks one by one, which did not help.

**Cause.** Both limits bound what a hostile disk can cost, but counted things that grow with an honest history.

**Fix.** It keeps runs of consecutive segments, of which an honest disk has one, and limits those. The limit on folders is now for each directory that the operators name.

**Tests.** `Salvages.ASeatMayHoldAnyNumberOfSegments`, `test_a_seat_may_have_more_disks_than_one_directory_holds`. A history of that size has not been recovered.

**Not a bug.** A confirmed transfer that survivors hold only outside a block is still listed and not executed. The same disks arise when it was void, declined or fenced, and then replaced,
so executing it [pays twice](requests-outside-blocks.md). `recover` says NOT known whenever a listed transfer may have been confirmed.

**Speed.** 2.6 million entries (200 MB) took 3.9 s to examine and 5.8 s to recover, once, on a busy machine and from memory. At that rate 180 GB takes an hour or more. That has not been tried.
