# W2411: A window's file breaks NACHA's rules, and drops what was sent

**How it showed.** It had trace numbers of other banks, blank names and descriptions, the reason R00, and returns in batches of credits. A return had its original's settlement date. Two fields of the batch were dropped. A plain transfer to the inbox was in neither the file nor `left_out`.

**Found by** a model testing files and statements.

**Cause.** The writer took the payer's word, and looked only at payments by routing number.

**Fix.** Windows that close at version 4 get [a second form](../../docs/developer/nacha.md#receiving), with all of those corrected.

**Cost.** Windows of version 3 keep their faults, since they may have been posted. A batch with either field makes its envelopes up to 128 bytes longer. If an originator's trace number names another bank, the payee sees another one.
An inbox that was neither paid by routing number nor listed in the window, and has been replaced since, is not known as one.

**Test.** `test_a_window_keeps_its_form_and_both_members_see_one_trace`, `NachaFiles.TheSecondFormHasTheWholeBatchAndDatesAReturnByItsOwnDay`.
