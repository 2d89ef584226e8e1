# G2210: A signer cannot ask for a PIN, or open `/dev/stdout`

**Found by** a model reviewing the code.

**How it showed.** Without `--pin`, the guide's signer ended with "util_getpass error". One that wrote to `/dev/stdout` "wrote 0 bytes".

**Cause.** pkcs11-tool asks on its standard input and output, which carry the message and the signature. And the output was a file that was sealed against growth, which opening it truncates.

**Fix.** The guide's script gives the tool the terminal, and passes the data on other descriptors. The file is sealed once it is too long, or the program has ended. A pipe would kill, by SIGPIPE, a machine that a recycler's program leaves running.

**Cost.** A program that writes without end can pass the 16 MiB by what it writes in 50 ms.

**Tests.** `test_signers_and_keys_as_written.py`.
