# A job's System V memory, and without namespaces its processes, outlived it

**Found by** an independent model tester of the documented limits.

**How it showed.** A user's next job read the segment of the one before. A process in a session of its own outlived a pilot that was killed together with its sandbox.

**Cause.** A sandbox keeps its IPC namespace from job to job. Without namespaces, only the sandbox knew the job's processes.

**Fix.** The sandbox removes all System V objects after each run. Without namespaces a job has `TESS_SANDBOX` in its environment, and a number as its hard `RLIMIT_LOCKS`, which Linux ignores and which outlasts `setsid` and `env -i`, by which its pilot, or the next in that folder, finds and kills what is left.

**Test.** `TestSystemVObjectsEndWithTheirProgram`, `TestWhatAKilledSandboxLeftIsEnded`, `TestAStrayWithNoEnvironmentIsEnded`.

**Cost.** Three small reads after each run. Not measured.

**Since 0.7.** [Jobs are now traced](../tracing.md), so without namespaces too the objects that a job has made are known, and removed (`TestOnlyTheSystemVObjectsThatAProgramMadeEndWithIt`).
