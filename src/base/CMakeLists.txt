keelhold_layer(base NO_PRECOMPILED USES Boost::headers static_fmt OpenSSL::Crypto ${sodium_archive})
