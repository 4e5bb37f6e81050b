# A pilot that builds no sandbox fails jobs for good

**Found by** an independent model tester of pilots.

**How it showed.** A README lay for 10 s beside a hidden file. The pilot went on taking jobs, and 6 of 20 failed.

**Cause.** The error counted as unexplained, and the leader blames a job that such a fault follows.

**Fix.** A failure to build a sandbox is the machine's, unless the paths of the job's `--software` may have caused it. The leader rests that pilot and shows why.

**Test.** `TestAJobThatGetsNoSandboxIsNotBlamed`.

**Cost.** None.
