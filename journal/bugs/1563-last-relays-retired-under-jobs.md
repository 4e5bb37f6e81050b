# A region's last relays can be retired under running jobs

**Found by** an independent model tester of the fixes; the fix of 1363 is incomplete.

**How it showed.** A site was drained or moved (`HOW=move`), and its region's relays were then drained and removed. Every check passed, and the running job was lost and ran again.

**Cause.** `matchmaker/check.go` skips a draining site though it is busy, and looks for a moved site's relays in its new region.

**Why it is open.** It was found in the round's last hour, and no fix was tried. The check should go by the regions in which jobs are running.

**Test.** `known-issues/1563-last-relays-retired-under-jobs.py`, which is expected to fail.
