# 6104 and 6014: a pilot dropped what it kept when its disk grew

**Found by** `test_a_pool_reads_its_columns_only_at_first`, which failed 2 runs in 6, and traced by an independent model tester. **Fixed.**

**How it showed.** When an idle pilot's free disk doubled, its pools' workers, kept inputs and unpacked software were gone.

**Cause.** It offered the larger machine as a new incarnation, with a new runner, and a runner empties its folder.

**Fix.** One runner serves the pilot's whole life, and is given the new sizes. The leader's holds belong to an incarnation, so a pilot also does not grow while a program waits there for its next attempt.

**Cost.** A pilot with an idle pool's worker offers its larger disk only when that worker has gone.

**Test.** `TestAMachineThatLendsMoreKeepsItsInputs`. The pool's test is unchanged.
