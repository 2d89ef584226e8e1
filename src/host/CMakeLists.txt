keelhold_layer(host USES keelhold_io keelhold_vault ${seccomp_archive})
