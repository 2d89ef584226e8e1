keelhold_layer(io USES keelhold_protocol OpenSSL::SSL spdlog::spdlog_header_only Threads::Threads)
