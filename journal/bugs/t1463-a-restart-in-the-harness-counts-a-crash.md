# T1463: A restart in the harness counts a crash

**How it showed.** The test that rolls 7164d066 over failed at its last line, since one seat had counted a crash. Every answer was right.

**Cause.** The harness imitates `systemctl restart`, but sent SIGTERM to a seat's processes in any order. On a busy machine an agent saw its replica end of that signal, and reported it, before its own signal came. systemd signals a unit's main process first.

**Fix.** So does the harness. No assertion changed, and a second reader found the test as strict. An agent that handled SIGTERM would bring the race into the product.
