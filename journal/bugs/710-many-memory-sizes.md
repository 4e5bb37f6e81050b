# Jobs of many memory sizes starved other users

**Found by** an independent model tester of the guards.

**How it showed.** Beside 100,000 jobs that each asked for their own amount of memory, another user's job waited for over a minute.

**Cause.** Each exact size made a class, and classes are searched one by one.

**Fix.** Past 256 classes of one user, sizes within about 6% share a class. Each job is still matched by, and given, exactly what it asks.

**Test.** `TestJobsOfCountlessMemorySizesMakeFewClassesAndTakeWhatTheyAsk`.

**Cost.** None below that bound. Distinct tags still make a class each.
