# A delivery goes under an empty mount point below a destination's top, such as a group's own disk, and its copies are dropped.

**Found by** an independent model tester of the fixes to access and deliveries. **Open.** This is its report.

- Rank 2, LOSS. On 59d4450a. 0.7.0 has it too: a route around the fix of 3104.
- Trigger: A group's folder in a folder destination is a mount of its own, has taken deliveries, and is unmounted for a while. The next --drop-copies delivery goes under it and `wait` exits 0. Once it is mounted again the files are hidden, and `get` fails.
- Cause: internal/data/courier/courier.go `checkFree` (near 221) and top.go:27 look for a mark only at the top. To try: remember mount points that deliveries have crossed, or refuse --drop-copies across one.
- Runs: 2 of 2, and 1 of 1 on 0.7.0. The control passes.
- Script: `4169-delivery-under-groups-mount-point.py`
