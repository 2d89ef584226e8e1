keelhold_layer(host USES keelhold_net keelhold_history keelhold_storage keelhold_witness_shell ${seccomp_archive})
