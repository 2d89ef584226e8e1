pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
keelhold_layer(host USES keelhold_io PkgConfig::seccomp)
