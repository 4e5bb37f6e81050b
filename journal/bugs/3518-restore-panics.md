# An entry that panics killed the restore too

**Found by** an independent model reviewer of the design, with a planted fault.

**How it showed.** A panic in the apply of one command killed every matchmaker, and also `restore` and `backup --dir`.

**Cause.** Those apply the same entries, with no recovery.

**Fix.** They name the entry, and start again with new machines, up to the entry before it. Numbers then skip ahead. A running matchmaker still stops, since its memory is half changed. An entry that returns an error is treated alike, unless that comes from the disk, or the command is a newer release's. Having the members skip such an entry was rejected: a fault on only one of them would leave it with another state than the rest.

A loop of the leader that panics is logged and started again, and the check fails while that goes on. The start of a chained task, the growth of a merge and the hashing of a file fail by themselves. Short-lived goroutines that only wait for a call are not covered.

**Test.** `TestAReplayNamesAnEntryThatPanicsAndGetsAllBeforeIt`, the two tests after it, and `TestAPanicInALeadersLoopSparesTheProcess`.

**Cost.** Such a restore fetches the log twice.
