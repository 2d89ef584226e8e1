keelhold_layer(io USES keelhold_protocol OpenSSL::SSL Threads::Threads)
