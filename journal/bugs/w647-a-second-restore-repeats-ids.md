# W647: A second restore gives the first one's ids out again

**How it showed.** A cluster was restored from segments, served, and was lost before a checkpoint or segment of its own survived. After the next restore, a new payment got the id of one that was lost.

**Found by** the developer, while fixing [R645](r645-kept-stores-cannot-be-restored-again.md).

**Cause.** Ids leapt to the ledger's time. That is on the disks, so the same backup gave the same leap every time.

**A first fix** repeated the last recovery's leap, of which the genesis file tells. It failed at the third restore, and whenever the genesis file came from the backup too. No function of the disks can work.

**Fix.** Numbers leap to the date at which `recover` runs. The founding motion shows it, and `--examine --motion` takes it from there, so each operator still checks every byte.
The report gives the root and the ledger's digest from before the leap, so it is the same at any date. If the clock is behind the lost cluster's own leap, the date is added to that.

**Rejected.** A random mark: ids would no longer rise. A leap in the new cluster's first block, by its agreed time: the genesis file could not list it, and receipts need that.

**Cost.** Two runs on the same disks no longer make the same genesis file. The rule rests on a clock, though only loosely: numbers are used at a thirtieth of its pace at peak.

**Tests.** `LostNumbers.*`, `test_a_second_restore_from_the_same_segments_repeats_no_id`, and `test_one_backup_restored_again.py`, which restores one copy three times.
