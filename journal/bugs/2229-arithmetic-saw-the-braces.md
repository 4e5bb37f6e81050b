# With `--stay-up`, arithmetic and exported variables still got the braces

**Found by** an independent model tester of the fixes.

**How it showed.** `N={slice}; if ((N == 0))` took one branch at every step. `set -a`, or an `N` from `--env`, gave the program the text.

**Cause.** Only `$N` and `export` were followed.

**Fix.** All three are refused.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** None.
