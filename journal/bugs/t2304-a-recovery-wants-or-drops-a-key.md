# T2304: A recovery wants the console's key, and leaves the envelope keys behind

**How it showed.** A backup of exactly what the guide lists failed with "cannot open keys/console". After `recover --into` on one machine, old envelopes were unreadable, and `pay` sent nothing.

**Found by** two models, testing recoveries and the operators' tools.

**Cause.** `recover` kept the old console's key, which no backup has. It had its own list of a gateway's files, from before there were envelope keys.

**Fix.** A console's key that did not survive is made anew. The list of a gateway's files is beside the code that opens them.

**Cost.** None.

**Test.** `test_a_new_directory_gets_the_envelope_keys_and_a_lost_console_key_is_made_anew`.
