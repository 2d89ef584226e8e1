keelhold_layer(base USES Boost::headers static_fmt OpenSSL::Crypto ${sodium_archive})
