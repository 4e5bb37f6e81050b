# Jobs passed their limits on memory, disk and quota, and had none on processes

**Found by** an independent model tester of the guards, one of steps and saves, and one of the documented limits.

**How it showed.** 400 MB in a memfd passed `--memory 100MB`, and 300 MB in files with no name passed `--disk 10MB`. A job lowered its sandbox's limit on open files and was measured no more. Names of 800 kB passed a quota.

**Cause.** The watches counted only mapped memory and files with a short enough path, and took a failed look for nothing. Quotas count only the files' bytes.

**Fix.** Open memfds, System V segments and nameless files that are being written count, at any path length. A sandbox that cannot look kills its run. A job is killed past 4,096 processes and threads, and 1,024 for each core; where the kernel counts for each sandbox, it refuses twice that. A stored name has at most 8 KiB.

**Test.** `TestMemoryThatIsNotMappedCounts`, `TestDiskUsedCountsFilesWithNoNameOrALongOne`, `TestAProgramThatBlindsItsSandboxIsKilled`, `TestTooManyProcessesAreKilled`, `TestANameHasALimit`.

**Cost.** Each look reads the links of the job's descriptors. Not measured.

**Names.** A store's receipt gives the size of the object's list of files. Once every matchmaker is upgraded, the leader logs what passes 4 KiB beside the object's size, and the queue charges both.
Test: `userapi.TestTheNamesOfManyOutputsCountAgainstTheQuota`. Cost: a few bytes in each receipt. Earlier outputs stay charged as they were.
