# Long lists of skipped steps cut pilots off, or never committed

**Found by** independent model testers of the guards between users, and of steps and pieces.

**How it showed.** A request past 2 MiB closed its pilot's connection for ever. Several smaller ones passed the log's 8 MiB together, and were sent together again.

**Cause.** Requests and batches were cut by count, and "too large" was taken for "try again".

**Fix.** A report is at most 1 MiB. Past 256 KiB its skipped steps keep only their numbers, and their inputs are filled in from the plan when read. If that is still too much the job fails, with the reason. Reports that do not fit a request wait as uploads. Pushes, pulls and commands are cut by bytes, and machines' words are clipped.

**Test.** `TestAReportKeepsEverySkippedStepOrFailsItsJob`, `TestReportsThatDoNotFitWaitAsUploadsAndTheSmallestGoFirst`, `TestLargeReportsThatComeTogetherAllCommit`, `TestEachOfVeryManySkippedStepsIsNamed`.

**Cost.** The later reasons are only in the job's stderr. A job cannot leave out more than about 100,000 steps. Sizing each message is not measured. A pilot of 0.5.0 can still cut itself off, until it is upgraded.
