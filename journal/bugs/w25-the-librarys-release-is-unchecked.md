# W25: The library's release pays twice after `recover`

**How it showed.** As in [W23](w23-a-release-after-recover-pays-a-key-twice.md), but the program calls `Gateway::release()`. It released a release although `recover` had executed the transfer that it replaced.

**Found by** a review of the fix for W23.

**Cause.** The check was in `KeyedTransfers`, which only the command used.

**Fix.** The check is in `Gateway::release()`, and there is no other way to release. While it runs, the payments are neither held nor sent. If it fails, they are held again.

**Tests.** `OutboxFaults.AReleaseIsNotReleasedAgain*` now calls the library. Mutant `gateway-release-unchecked`.

**Cost.** The callback of `release()` may get an error. An outbox of a program's own must keep what each release replaced, or it gets no check.
