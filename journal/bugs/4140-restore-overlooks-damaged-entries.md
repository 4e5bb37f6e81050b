# A restore overlooks damage among a store's log entries

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 2 (several faults together, as 4053), LOSS.

Trigger: as 4053, but the flipped bit is in a segment of entries, not in tail/state.v1. `restore --without` says "nothing that anybody was told is lost", forgets a committed task, and its number is used again.

Cause: internal/data/tail/disk.go:96 takes any bad record for a crash's torn end, even with whole records after it. :123 sets Damaged only if Base is nil. To try: set it for a bad record that is not the file's last.

Runs: 2 of 2; 0.7.0 1 of 1; control passes.
