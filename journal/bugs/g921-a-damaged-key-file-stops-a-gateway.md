# G921: A damaged key file stops a gateway

**How it showed.** A gateway started with one flipped bit in a key file. It rightly dropped the file when a retry read that page, but never read the book again. Retries, new plain keys and `/v1/health` got 503 until it was restarted.

**Found by** a model testing the clients, on real processes.

**Cause.** Pages of the journal were on their way when the file was loaded, so their replies were discarded. Dropping the file put the cache's beginning back exactly where it had been.
`BookReader` knew its stretch of reading only by that id, took it up again, and waited for the discarded pages.

**Fix.** A stretch ends with the first page that it discards. Reading forwards counts its pages in flight, and has no such state.

**Rejected.** Restarting the reader when a file is dropped: everything else that moves the cache's beginning would need the same call. A timer, which would hide the next such mistake.

**Cost.** None.

**Tests.** `BookReaders.ReadBackAgainAfterAFileThatOvertookThemIsDropped`.
