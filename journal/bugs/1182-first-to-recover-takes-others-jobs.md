# The first pilot to regain the stores took the others' finished jobs

**Found by** an independent model tester of the fixes.

**How it showed.** After a cut of twelve leases had healed, 6 of 16 finished jobs were thrown away and run again. It came with the fix of 714.

**Cause.** Every stuck job was on offer, and pilots notice at different moments that the link is back.

**Fix.** When a pilot recovers, the offers of attempts with the same trouble are withdrawn, and their two leases start again: across the grid for stores, within the site for disks. An attempt gets ten such reprieves, so that a pilot which keeps failing and recovering cannot hold it for ever.

**Test.** `TestThePilotThatRecoversFirstLeavesTheOthersTheirJobs`.

**Cost.** While other pilots keep recovering, a stuck job moves up to twenty leases later. One that has used its ten reprieves can still lose the race.
