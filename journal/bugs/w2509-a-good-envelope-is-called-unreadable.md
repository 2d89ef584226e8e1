# W2509: A good envelope is shown as `unreadable`

**How it showed.** Within a second of reading an envelope under a lost key, a payee added a new key, had it listed, and was paid. The event said `"envelope": "unreadable"`, which the guide says to return.

**Found by** a model testing the clients, on real processes.

**Cause.** The folder of keys was read at most once a second, and "not read yet" counted as "lost".

**Fix.** A key that is missed for the first time has the folder read at once. A key is put there before it is listed, so that read finds it. Only a key that was missed before waits for the second.

**Cost.** One read of the folder for each new key.

A read of the folder that failed had the same effect. Such a payment is now shown as `unchecked`, which means "read it again", until the folder has been read.

**Tests.** `RoutedPayments.AnEnvelopeUnderANewKeyOpensJustAfterOneUnderALostKey`, `.AnEnvelopeIsNotGivenUpWhileTheKeysCannotBeRead`, and `test_a_folder_of_keys_that_cannot_be_read_makes_no_envelope_unreadable` (*soak*).
