# 1923: `--stream true` made `true` the command

**Found by** an independent model tester of the clients.

**How it showed.** The task was done and complete, with nothing run. Any stray word dropped the later flags.

**Cause.** The first word that was no flag began the command.

**Fix.** A command with no `--` before it is refused if it has one later, follows `--file` or `--condor`, or is `true` or `false` after a switch.

**Test.** `cli.TestAStrayWordDoesNotBecomeTheCommand`.

**Cost.** Such commands need their `--`.
