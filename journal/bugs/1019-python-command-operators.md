# 1019: `submit("a && b")` ran only `a`

**Found by** an independent model tester of the clients.

**How it showed.** The operator and the rest became arguments, and the job committed.

**Cause.** The text was only split into words.

**Fix.** An unquoted operator is refused, as in a task file.

**Test.** `test_a_shells_operator_is_refused_unless_it_is_quoted`.

**Cost.** An argument such as `pt>20` must be quoted.
