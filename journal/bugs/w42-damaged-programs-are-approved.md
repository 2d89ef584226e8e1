# W42: `admin submit` approves damaged programs, and deletes the good ones

**How it showed.** New programs in `D/images` were cut short between the proposal and its submission. `submit` reported them as approved and removed the old ones, and the service stopped when the leases ended. Also, `deploy`, a first `up` and `recover` took images that cannot run, and submitting the present list again removed the programs of a proposal that was still being signed.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** [W17's fix](w17-lists-of-images-are-reported-in-force.md) linked the programs only when an upgrade was proposed. Submitting checked only that their files existed.

**Fix.** Submitting checks every file against its signed digest, so these are the bytes that the proposal linked. It does not link them again: that would not stop a dishonest proposer, who can as well offer programs that link and then crash. Every command links the images that `--images` names. Programs are removed only when a later list comes into force.

**Tests.** `ImagesTest.AListWhoseProgramIsDamagedIsRefusedAndTheLastOneStays`, `ImagesTest.SubmittingThePresentListAgainKeepsTheProgramsOfAProposal`, and `test_operators_tools_mislead.py`.

**Cost.** Each approval reads about 160 MB once more. The time was not measured.
