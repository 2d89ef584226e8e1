# W1300: A command pays an HTTP key again

**How it showed.** On the machine of a member's second gateway, `keelhold transfer --id KEY` paid a key that HTTP had settled. `cancel` said of such a key that nothing had moved, and a key that it had cancelled was paid by a later retry over HTTP. No fault was needed.

**Found by** a run that mixed the commands and HTTP under one directory, number and signing key.

**Cause.** A key belongs to a book. HTTP's default is the member's first, and the commands took the number in `--gateway`. The guide said so in bold, beside a table that paired each command with its path.

| Option | Verdict |
|---|---|
| Give the commands HTTP's default | It pays again each key that a command of the last release has used in its own book |
| Look in both books, then pay | The ledger guards one book at a time, so a command and a retry over HTTP could both find nothing |
| **Add `--book`, and refuse a caller's key without it where the two defaults differ** | Built. It costs one read, beside the one that opens the book |

A key that a command draws stays in the book of `--gateway`, and so do numeric ids. A key in a saved note needs no `--book`, since the note's name has its book.
The commands and the HTTP gateway now find the default by one function, so a default that is in doubt after an upgrade from format 1 is refused by both.

**Cost.** A script that gives `--id UUID` at any other gateway than its member's first must add `--book`, with that gateway's number to keep its keys.

**Test.** `test_no_command_guesses_a_keys_book`. Mutant `command-guesses-a-keys-book`.
