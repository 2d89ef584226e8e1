# T1161: The careless member cancels a key in another book

**How it showed.** A fault run reported "a discarded payment was paid". The journal had the batch in book 11, and the key's cancellation in book 211.

**Found by** the developer who ran the fault runs on a real deployment.

**Cause.** The driver. Its mishap `unnamed` pays without `Keelhold-Gateway`, so in the member's default book. It cancelled every key with that header, so in the gateway's own book.
The same key in another book is another payment, as [the guide](../../docs/developer/README.md#books-and-ids) says. It shows only if an unnamed order is the newest, or still open, at a cancellation.

**Fix.** A cancellation names a book only if its payment did. The judge is unchanged, and cancellations in the default book are now played too.

**Test.** Every case of `test_faults.py` that runs the careless member.

**Cost.** None.
