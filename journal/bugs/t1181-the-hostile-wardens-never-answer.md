# T1181: The test's hostile wardens never answer

**How it showed.** The control of `test_f_wardens_cannot_take_the_console_beyond_its_memory` failed: the console never heard the two wardens that the test plays. So the hostile case passed without any attack.

**Found by** the developer who ran the soak's tests of real processes on 0.3.1.

**Cause.** The test writes its frames by hand. A handshake has since come to name versions, so it took the console for another warden, and stayed silent. `WardenStatus` had changed too.

**Fix.** It answers with the caller's versions, and writes today's status. No assertion changed. The console's peak memory was 24 and 38 MiB in the two cases, against a limit of 1,024.

**Test.** The control, which fails without the fix.
