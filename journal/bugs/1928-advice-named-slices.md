# 1928: a refusal advised `{slices}` for `{slice}`

**Found by** an independent model tester of the clients.

**How it showed.** Followed as written, it gave every step one seed.

**Cause.** A likely misspelling won over the exact name.

**Fix.** The exact name wins.

**Test.** `split.TestNoPlaceholderIsLeftAsText`.

**Cost.** None.
