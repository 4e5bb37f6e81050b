# Up with fewer regions drops saves

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** LOSS
- **Trigger:** `tess down`, then `tess up --regions 1`, while a job has a save of 40 MB in the second region.
- **Seen:** `up` says nothing, deletes both caches' folders, and the job begins again. A save of a few bytes survived.
- **Cause** (by reading): internal/localgrid/up.go:237-246 (`reshape`) removes servers with no drain, and deletes their folders.
- **Runs** (5851f63e): 3 of 3. The control passed.
- **Script:** `4054-up-with-fewer-regions-drops-saves.py`
