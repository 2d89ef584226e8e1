keelhold_layer(host USES keelhold_io ${seccomp_archive})
