# G670: For an account that was opened later, commands act as another member

**How it showed.** Without `--gateway`, `balance` of a new account failed, and `transfer` left a `forbidden` entry, for three accounts in four.

**Found by** a model testing the clients, on real processes.

**Cause.** The account's number modulo the members was taken for its owner. That holds only for the first accounts.

**Fix.** For any later account, the command reads its balance as one member after another. If none may, it asks for `--gateway`.

**Rejected.** Always asking for `--gateway`: the help promises a default.

**Cost.** Up to one connection and read for each member, in a trial's directory only.

**Tests.** `test_commands_act_for_the_member_of_an_account_that_was_opened_later`.
