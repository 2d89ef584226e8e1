# C131: HTTPS takes ciphers without forward secrecy, whatever the machine's policy

**How it showed.** The gateway agreed to `AES128-SHA`, although `OPENSSL_CONF` forbade it. Whoever recorded such a session and later stole the key could read the token. Connections also ended without `close_notify`.

**Cause.** The server kept OpenSSL's default list. The links to the cluster start OpenSSL without its configuration, on purpose, and that held for the whole process.

**Fix.** HTTPS has a library context of its own, which loads the configuration. Of what that allows, it keeps ECDHE with authenticated encryption. A fixed list would have overridden a stricter policy. It issues no stateless tickets, whose key would last as long as the process.

**Tests.** `test_https_has_forward_secrecy_and_obeys_the_machines_policy`.

**Cost.** Clients that know only RSA key exchange or CBC cannot connect.
