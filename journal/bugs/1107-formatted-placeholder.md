# 1107: `{job:04d}` reached every job as text

**Found by** an independent model tester of the fixes.

**How it showed.** All jobs committed with one seed.

**Cause.** Only plain names were compared with the known ones.

**Fix.** A known name with a format or an expression is refused. So is an unknown name in `-s{seed}` or `gen.C({seed})`.

**Test.** `split.TestNoPlaceholderIsLeftAsText`.

**Cost.** Such braces need `--text` where they are meant as text.
