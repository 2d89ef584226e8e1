# W2453: An entry of characters is cut by bytes

**How it showed.** An entry of 94 characters with no trace number and 15 Cyrillic letters was refused. 0.4.0 paid it.

**Found by** a model testing the fixes of files.

**Cause.** Without its trailing spaces it has 94 bytes, which W2400 took for a record that is counted in bytes.

**Fix.** Such a line is counted in bytes only if that leaves digits where they are due. Counting every line of 94 characters in characters would misread 94 bytes with one accent and an editor's trailing space.

**Cost.** None known.

**Test.** `NachaFiles.AnEntryOfCharactersWithNoTraceIsNotTakenForOneOfBytes`.
