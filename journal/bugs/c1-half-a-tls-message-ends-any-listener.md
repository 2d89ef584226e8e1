# C1: Half a TLS message ends any listener

**How it showed.** One connection from a stranger aborted a door, a warden or an agent. With any lease, it aborted a replica or a vault.

**Found by** a review at commit cfc5235.

**Cause.** The caller sent its proof and, right behind it, the first bytes of a TLS handshake message. OpenSSL writes nothing while it waits
for the rest of such a message, and `Handshake` asserted that its own proof could be written.

**Fix.** A write that fails ends that handshake, as a read that fails does. A listener logs at most one failed handshake a minute, and a door one ended connection.

**Tests.** `test_a_strangers_unfinished_tls_message_ends_any_process.py`, against all five programs. `HostileRecords.*` and the fuzzer `records` seal TLS records
by hand. The older fuzzer, `handshake`, could not have found it: it had no true proof, and sealed only application data.

**Cost.** None.
