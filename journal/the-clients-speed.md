# What the clients add to one transfer
Topic: The ledger and its gateways
