# With a client of 0.7.0, `export` exits 0 though the folder lacks a removed job.

**Found by** an independent model tester of the fixes to access and deliveries. **Open.** This is its report.

- Rank 3, WRONG. On 59d4450a. 3108 stays open for clients of 0.7.0.
- Trigger: A 0.7.0 client exports a task with a removed job from a new grid. It prints 'Exported 2 jobs' of 3, and exits 0.
- Cause: internal/control/queue/delivery.go `addDeliveries` (near 143) still gives the state done; only the new client (client/deliver.go:19) reads Removed.
- Runs: 2 of 2. The control passes. Needs TESS_07.
- Script: `4170-old-client-accepts-short-export.sh`
