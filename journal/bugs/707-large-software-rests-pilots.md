# Software larger than a pilot's disk got the pilot rested

**Found by** an independent model tester of the guards.

**How it showed.** 300 MB of software filled a disk of 200 MB 27 times, at no try. The pilot was rested for ever longer, and another user's job did not run.

**Cause.** Software, images and sent files were in no job's needs, and a full disk counts against the machine.

**Fix.** Matching, a factory's demand and `why` count them, once for a machine and not once for each job.

**Test.** `TestAJobRunsOnlyWhereItsSoftwareFitsButSharesThat`.

**Cost.** A pilot whose `--disk` is far below its free space no longer runs software that is larger than that.

**Limit.** The sizes are as the sender states them, and an image in one file counts at its packed size. Several tasks' software, each of which fits, can still fill one disk together.
