# Two lists in one word of a script were not paired

**Found by** an independent model tester of the fixes.

**How it showed.** In `sh -c`, `--pair={inputs},{nn}` gave `--pair=a b,c d`.

**Cause.** A script gets whole lists.

**Fix.** Such a word is refused, with the way to write it.

**Test.** `internal/syntax/cmdline/pairs_test.go`.

**Cost.** A script that meant two whole lists needs a space between them.
