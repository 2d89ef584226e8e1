keelhold_layer(host USES keelhold_net keelhold_history keelhold_witness_shell ${seccomp_archive})
