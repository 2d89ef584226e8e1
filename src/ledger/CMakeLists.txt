keelhold_layer(ledger USES keelhold_protocol Threads::Threads)
