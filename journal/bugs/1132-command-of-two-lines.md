# 1132: a command of two lines ran as one

**Found by** an independent model tester of the fixes.

**How it showed.** `echo one` and `echo two` committed `one echo two`.

**Cause.** A line break counted as a space.

**Fix.** An unquoted one is refused, unless a backslash continues the line.

**Test.** `test_a_shells_operator_is_refused_unless_it_is_quoted`.

**Cost.** None.
