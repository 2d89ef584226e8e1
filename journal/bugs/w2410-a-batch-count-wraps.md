# W2410: A large window's batch count wraps

**How it showed.** A window with 1,000,100 batches gave a file of 3,000,310 records, whose control said 100 batches.

**Found by** a model testing files and statements.

**Cause.** The limit on records counted only entries and addenda.

**Fix.** The writer counts every record, and fails over the limit. Below it every count fits. An export also reads its own file before it gives it out, and a run checks its rest before it sends.

**Cost.** Such a window is refused. Each export parses its file once more.

**Test.** `NachaFiles.AFileWhoseBatchesMakeItTooLongIsNotWritten`.
