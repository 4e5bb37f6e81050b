# 4287: a task file's command lost everything after `--title #mu`

**Found by** an independent model tester of the clients.

**How it showed.** `command: prog --title #mu --cut 5` ran with no title and no cut.

**Cause.** YAML takes that for a comment.

**Fix.** A comment with no space after its `#` is refused in a command, if a flag comes just before it or in it. Refusing all such comments was rejected, since `#TODO` is an ordinary one.

**Test.** Two rows in `internal/cli/blank_test.go`.

**Cost.** `prog -v #note` needs a space after its `#`.
