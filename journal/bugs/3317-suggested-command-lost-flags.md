# The command that `submit` suggests lost flags

**Found by** an independent model tester of typed input.

**How it showed.** The line "To limit that" dropped `--stream=root`, and had `--keep ''` for `--keep 30d`.

**Cause.** `typedFlags` printed a switch only if it had its default value, and the time to keep had no printed form.

**Fix.** Any other value of a switch is printed as `--NAME=VALUE`. That includes `--reuse=false`, which may overrule a task file. The time to keep prints as it is read.

**Test.** `cli.TestNoFlagIsDroppedOrReadAsOctal`.

**Cost.** None.
