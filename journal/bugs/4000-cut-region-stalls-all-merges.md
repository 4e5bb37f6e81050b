# 4000: One merge of outputs in a cut-off region stalled all merges

**Found by** an independent model tester of regions under faults.

**How it showed.** Another user's merge of central outputs was still queued after a minute, beside idle slots.

**Cause.** The leader found the parts of one merge at a time, and waited for the absent stores for each job.

**Fix.** A merge that takes over a tenth of a second goes on aside. A fixed pool of workers was rejected, since as many stuck merges would fill it.

**Test.** `TestAMergeThatIsStuckHoldsUpNoOther`

**Cost.** Each stuck merge keeps up to four calls open.
