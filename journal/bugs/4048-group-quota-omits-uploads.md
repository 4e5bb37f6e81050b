# Group quota omits uploads

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** Plain use: a group has a quota, and a member runs `dataset upload` or `software add`.
- **Seen:** 10 MB are stored under a quota of 1 MB, `tess quota` shows the group at 0 B, and tasks run. A group at 200% can go on uploading. A user's quota refuses the same upload.
- **Cause** (by reading): internal/control/queue/quota.go:49: `chargeGroup` is called only for tasks' objects (lines 59, 66, 85). Reservations charge only the user.
- **Runs** (5851f63e): 3 of 3. The control passed.
- **Script:** `4048-group-quota-omits-uploads.py`
