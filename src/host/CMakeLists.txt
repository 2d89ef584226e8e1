keelhold_layer(host USES keelhold_net keelhold_history ${seccomp_archive})
