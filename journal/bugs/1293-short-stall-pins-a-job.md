# A short wait for inputs kept a long job from ever giving way

**Found by** CI: `TestADisplacedJobResumesFromItsSaveAndUsesNoTry` once waited two minutes and failed. Its message was cut off, and 60 repeats passed, so the cause is by reading. There were two ways to that wait, and both are closed.

**Cause.** A job was not moved if its wait for inputs was over a tenth of a typical job's time. After a few trivial jobs that is milliseconds, so a wide job waited for the whole of a long one.
The test was wrong too: it waited for exactly 20 commits, and on a busy machine the first job can give way to one of its own task and make the 21st.

**Fix.** The wait is also compared with the time that the job has run. The test waits for 20 commits or more, and asserts what it did.

**Test.** `TestAShortWaitForInputsDoesNotPinAJobThatOutlastsTheTypicalOne`.

**Cost.** A job that is moved repeats a wait of up to a tenth of its run. Not measured.
