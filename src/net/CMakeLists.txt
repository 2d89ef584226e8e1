keelhold_layer(net USES keelhold_os OpenSSL::SSL)
