# W2401: A list of direct deposits pays strangers

**How it showed.** A CSV file had routing numbers, and accounts at those banks. With `--column 'credit=Account Number'` it paid the ledger's accounts of the same numbers.

**Found by** a model testing files and statements.

**Cause.** The column of routing numbers was left out, like a column of names.

**Fix.** A column that names banks stops the file: by its heading, or if at least half of its cells are routing numbers or IBANs. Half, so that one mistyped number hides nothing.
Eight digits count, since spreadsheets drop a leading zero, but not if they begin with 20: one date in ten has the right check digit.

**Cost.** A file of the ledger's accounts with such a column needs `--ignore-column`. By chance, about one random number of nine digits in 26 passes for a routing number, which matters in files of one or two rows. A list that names no bank at all still cannot be told.

**Test.** `BankColumns.*`.
