# After an upgrade from 0.7.0, a first delivery goes under an empty mount point and drops its copies, and the real destination is then refused.

**Found by** an independent model tester of the fixes to access and deliveries. **Open.** This is its report.

- Rank 2, LOSS. On 59d4450a. The loss is 3104 left open after an upgrade (it is near the journal's "Left", but these stores have seen the folder mounted); the stall afterwards comes from the fix (61e8a9e2).
- Trigger: 0.7.0 has delivered to a folder destination. The upgraded grid makes its first new delivery while that disk is not mounted, as after a reboot. The empty mount point gets the mark, `wait` exits 0, and the copies are dropped. Once the disk is mounted, `get` fails, and all new deliveries wait since the real folder 'lacks the mark that it has had'. The files lie hidden under the mount, and so does the mark, so by reading every later unmount is believed too.
- Cause: internal/control/delivery/survey.go:30 marks an empty top that all stores agree on, though the log has claimed deliveries to that destination. To try: if it has any, mark only a top that is not empty, or that shows one of their `.tess-task`.
- Runs: 2 of 2. The control passes. Needs root and TESS_07.
- Script: `4165-upgrade-marks-empty-mount-point.py`
