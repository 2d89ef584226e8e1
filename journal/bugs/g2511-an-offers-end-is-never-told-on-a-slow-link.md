# G2511: On a slow link, the payer is never told that its offer was accepted

**How it showed.** A branch behind 10 Mbit/s made an offer, and its member paid 400,000 transfers before the acceptance. Four attempts of 30 s each said `unknown`, and fetched 120 MB. One of 200 s needed 77 MB.

**Found by** a model testing the clients, on real processes.

**Cause.** `OfferWatch` reads the feed from the offer on, and forgot how far it had come when the caller's time ended.

**Fix.** It remembers, for each offer, how far the feed is known not to end it. A retry goes on from there.

**Cost.** Up to 3 MB.

**Left.** The place is in memory. So each run of `keelhold pay --wait` begins at the offer, and needs a `--timeout` that is long enough. Reading no feed at all would take a query that names a hold's end.

**Tests.** `RoutedPayments.EachRetryOfAnOfferReadsOnFromWhereTheLastGaveUp`.
