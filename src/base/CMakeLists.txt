keelhold_layer(base USES Boost::headers fmt::fmt OpenSSL::Crypto PkgConfig::sodium)
