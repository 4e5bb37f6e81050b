# An entry that panics killed the restore too

**Found by** an independent model reviewer of the design, with a planted fault.

**How it showed.** A panic in the apply of one command killed every matchmaker, and also `restore` and `backup --dir`.

**Cause.** Those apply the same entries, with no recovery.

**Fix.** They name the entry, and start again with new machines, up to the entry before it. Numbers then skip ahead. A running matchmaker still stops, since its memory is half changed. An entry that only returns an error is named and not skipped: that may be a full disk, or a newer release's command.

**Test.** `TestAReplayNamesAnEntryThatPanicsAndGetsAllBeforeIt`.

**Cost.** Such a restore fetches the log twice.
