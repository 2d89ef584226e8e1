keelhold_layer(nacha USES keelhold_payroll)
