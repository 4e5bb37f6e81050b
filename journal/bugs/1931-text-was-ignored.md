# 1931: `--text job` was taken and ignored

**Found by** an independent model tester of the clients.

**How it showed.** A program's own `{job}` was filled with the job's number.

**Cause.** `--text` only silences the check for unfilled braces, and pilots do not get it.

**Fix.** It is refused if the name is filled wherever it stands.

**Test.** `split.TestNoPlaceholderIsLeftAsText`.

**Cost.** None.
