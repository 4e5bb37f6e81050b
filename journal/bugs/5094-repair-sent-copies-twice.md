# A store sent each copy of a repair twice

**Found by** CI: `TestABadDiskLosesOnlyItsOwnShare` counted 39 repairs where a third of 60 objects had been lost. Run by itself, it failed 2 times in 30, and 4 in 30 on `778eda0c`.

**Cause.** The survey and the backlog both had the objects, since they had only just been uploaded when the disk went. Each counted their copies, and each sent one. Nothing was lost, but a repair could use twice its share of a link.

**Wrong guesses.** I blamed the shared file system's free space, and then disks that were taken for slow. A log of each choice showed that placement was even.
The first fix marked an object only while it was being copied. That left duplicates in about one run of eight, since a count could begin before the other copy had landed, and end after it.

**Fix.** A repair claims its objects before it counts them, and copies only those that it has claimed. It leaves the others in the backlog.

**Test.** The same, unchanged. In 120 runs no copy was sent twice.

**Cost.** One entry in a map for each object while it is counted or copied.
