# 8530 and 8531: a program that stayed up kept reading an earlier attempt's file

**Found by** the model that tested the fix of 8336. 8530 came with the views in FUSE, and was never released. 8531 is in 0.9.0. **Fixed.**

**How it showed.** A ROOT program with `--stay-up --entries` reopened its input only when the path changed, and its job was cut into pieces. Untraced, its reads gave `EIO` from the third piece on, ROOT went on with stale values, and it committed 35,780,250 for 31,996,000 (8530). Traced, it read a view that nobody watched any more, and committed a yield of 8,000 for 1 (8531).

**Cause.** All of a job's pieces and attempts gave an input one path, though each has a file of its own, and only a living attempt answers or watches its reads.

**Fix.** For a program that stays up, the path names the piece and the attempt too.

**Cost.** Such a program opens its input once for each piece.

**What is left.** A program that keeps a file open though its path has changed is still not watched.

**Test.** `TestAProgramThatStaysUpGetsANewPathInEachAttempt`.
