# Signing apart

Topic: Operators

**The problem.** `deploy` made every key on one machine, and `admin` wanted m operators' keys in one process, on the network.

Three things kept the keys together, and were found by following one order from an offline machine to the journal:

- Doors took orders only over a connection that proved an operator's key. Opening them to everybody would let anyone fill the operators'
  queue with forgeries, so the genesis file names a **clerk**, who can carry orders and sign none.
- Asking for the next serial was itself a signed order. A door's unproved hint was rejected on paper: a liar could have the operators sign
  a later serial, and then both orders would execute. Serial 0 now needs no signature, and its answer is attested.
- The opening gateways' keys were in a file that nothing vouched for. The genesis file now has its hash.

Threshold signatures would hide who signed and need rounds between the signers. A list of plain signatures needs neither, nor any new
primitive. Orders, images, wardens, a founding and a recovery are all one kind of file, and the one-step commands make that file too, so there
is one path to test.

**Two holes that a review found.** Both let whoever writes a motion get more than the operators had read. `show --dir` took any motion whose
genesis file claimed to recover the ledger, though only a founding motion displays that file: an everyday order could have been signed, and then
shown to gateways as the operators' word for a stranger's cluster. And a recovery's motion showed the journal's root but not the digest of
the balances and keys that the new cluster starts from, which `--examine` did not work out either.
