# Several tasks' software can fill a pilot's disk

**Open.** It is what is left of [707](707-large-software-rests-pilots.md). The same number stands for one run in which 5% of blocks were fetched twice over a link that was full both ways, which has no known cause and no test.

**How it shows.** Jobs of several tasks start on one pilot. Each one's software fits its disk, and together they do not.

**Cause.** The scheduler compares each task's software with the disk by itself.

**Fix.** None was built. The matcher could pass over a job whose software does not fit beside that of the running ones. But it knows only sizes, so it would count twice what two tasks share.
And it empties a pilot only for cores, memory and disk, so a task with large software could then wait for ever behind others.

**Test.** `schedule.TestSeveralTasksSoftwareFitsAPilotsDiskTogether`, expected to fail.
