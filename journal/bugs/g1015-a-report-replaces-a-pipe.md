# G1015: `pay-file --report` replaces a pipe

**How it showed.** Given a named pipe, it put a plain file in its place and exited with 0. The reader got nothing. By the code, root's run would have replaced `/dev/stdout` too.

**Found by** a model testing the clients, on real processes.

**Cause.** A report is written under another name and then renamed, so that it is never seen half written.

**Fix.** A link, a pipe or a device is refused before anything is paid.

**Cost.** `--report` takes no link.

**Test.** `test_a_report_replaces_no_pipe_or_link`.
