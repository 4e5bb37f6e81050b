# With `--stay-up`, a word that is also a variable's name was refused

**Found by** an independent model tester of the fixes.

**How it showed.** `data={slice}; cfg=$(realpath data)` was refused, as is `set -a; . ./env.sh; set +a; S={slice}`.

**Cause.** The fix of 2229 took any word in a substitution for a variable, and any `set -a` to last.

**Fix.** Only arithmetic and tests name variables without `$`. The second case stays, with [2228](2228-reused-variable-is-refused.md): the check does not go by the script's order.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** None.
