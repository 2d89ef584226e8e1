# W132: `--json` gives amounts as numbers, which JavaScript rounds

**How it showed.** A balance of 9007199254740993 was read as 9007199254740992. The HTTP gateway has always used strings for this reason.

**Cause.** Each command put its integers into the JSON as they were.

**Fix.** `Output` turns amounts, accounts, ids, serials and positions into strings by their keys, just before it prints, so a new command cannot forget it. Counts and measurements stay numbers.

**Tests.** `test_json_has_64_bit_numbers_as_strings_and_counts_as_numbers`. The harness also refuses a number under any of those keys.

**Cost.** Programs that read `--json` must convert these fields.
