// Every command, in the order of --help: KEELHOLD_COMMAND(name, "What it does")
