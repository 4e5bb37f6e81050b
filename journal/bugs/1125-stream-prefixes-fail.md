# `curl | head` over many cold files failed for good

**Found by** an independent model tester of the fixes. The fix of 202 caused it.

**How it showed.** A job that read the first 1.5 MB of 12 cold files got one file further in each attempt, and failed after 8.

**Cause.** A run was killed at the first held-up response that it left, only that read was warmed, and every attempt counted as having got no further.

**Fix.** After each such read the spoilt run goes on for as long again as it has run, 10 minutes at most. All reads that broke off are warmed. While each run reaches more inputs, the next follows in the same attempt.

**Test.** `TestAJobMayReadTheStartOfManyColdFiles`.

**Cost.** The tester's job commits at its first attempt, in 40 s. It runs twice and fetches up to four times what it reads. A run that really timed out now goes on for that while too.
