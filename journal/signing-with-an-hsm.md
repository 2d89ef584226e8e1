# Signing with an HSM, and founding from a folder
Topic: Operators

**The problem.** Operators' keys were plain files, and replacing one stops the service. A key that cannot be copied seldom needs replacing.

| Option | Why not |
|---|---|
| Link a PKCS#11 library | Each vendor's module would be loaded into `keelhold`, and clouds' key services speak something else |
| Print the bytes, and paste the signature back | Two commands, between which the motion can change |
| **Run a program: 64 bytes in, a signature out** | Chosen. An operator signs plain Ed25519, so `pkcs11-tool` does it in one line |

The program does not say whose key it has. `sign` tries the signature against each operator's key, which is also its check.
It stays in the terminal's process group, and has no timeout, since it may ask a person for a PIN.

The HSM sees a digest, and not the motion. So a machine that is broken into can have anything signed while the token is unlocked. Only a device that shows the motion would end that.

**A folder of keys.** The smallest founding took 33 pasted keys, in lists whose order had to match the addresses'. A file's name now says whose key it is.
A file that the plan has no place for is an error. Ignoring it would let a misspelt `operater-2.pub` found a cluster with one operator too few, which cannot be undone.
