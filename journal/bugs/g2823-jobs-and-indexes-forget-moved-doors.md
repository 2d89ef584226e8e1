# G2823: NACHA jobs and an index's commands forget that the doors have moved

**How it shows.** Every door moves, as the guide says. A running gateway follows, and its transfers settle. But each NACHA upload and export gets a 503 until it is restarted, while its health check passes.
`find`, `accounts`, `export` and `balance --at` need `--door` at every run after such a move, and not just once.

**Found by** a model testing the clients.

**Cause.** Each file gets a new `ActingGateway`, made from the `Cluster` that was loaded at the start (`gateway/nacha_files.cpp`). `index/reading_thread.cpp` repeats that class without its `on_new_addresses`.

**Proposed rule.** One way to make a client, from one store of all the addresses and wardens that the process has learnt.

**Open: not tried yet.**

**Tests.** `test_a_running_gateway_takes_files_after_the_doors_have_moved` and `test_the_commands_of_an_index_keep_the_list_of_addresses`, in `test_open_bugs_of_gateways.py` (*soak*), are expected to fail.
