keelhold_layer(ledger USES keelhold_protocol Threads::Threads)
keelhold_inline_deeply(call_ring.cpp clearing_ledger.cpp entry_writer.cpp judge.cpp kept_calls.cpp ledger_reads.cpp
                       ledger_state.cpp ledger_state_apply.cpp ledger_state_pages.cpp prefetch.cpp)
