# With `--entries`, `--skip-failed 1` left out 20 ranges

**Found by** an independent model tester of the promises.

**How it showed.** Twenty of a file's 25 ranges failed. The task was done, and said that one step was left out. The manifest named all twenty, and was not complete.

**Cause.** With `--entries` the allowance counts files, and neither the manual nor the flag's help said so.

**Fix.** Both now say so, but the counting is unchanged, and the summary still calls such a file a step. I worked out how to count ranges, and did not build it. Only pilots know how many ranges a file has, so a job that failed for having too many bad ones would count as one step, and all 25 would be left out.

**Test.** `TestTwoRangesOfOneFileThatAreLeftOut` is expected to fail.

**Cost.** None.
