keelhold_layer(os USES keelhold_protocol Threads::Threads)
