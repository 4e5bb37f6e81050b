# 1105: `run/**` took hidden files

**Found by** an independent model tester of the fixes.

**How it showed.** `run/**` took `.snapshot/` copies and `._` files.

**Cause.** The pattern fits `run` itself, and a folder that fits was taken whole.

**Fix.** Under a pattern with `**`, only the visible names of a folder are taken. Without it, a folder that fits is still taken whole, as if a shell had named it.

**Test.** `glob.TestNoWildcardStandsForALeadingDot`.

**Cost.** None.
