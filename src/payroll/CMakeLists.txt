find_library(csv_archive libcsv.a REQUIRED)
keelhold_layer(payroll USES keelhold_client ${csv_archive})
