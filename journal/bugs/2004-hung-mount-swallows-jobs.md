# A machine whose CVMFS repository or mount hangs kept every job that it took

**Found by** an independent model tester of the core.

**How it showed.** A FUSE daemon on one of two machines stopped answering. Jobs of one second stayed `running` there for good, even those that never touch the mount.

**Cause.** Nothing bounded the looks at the machine's folders that come before a program's start, and `--time` counts only the program.

**Fix.** Each such look, and the building of a sandbox, gets a lease and at least 30 s. The job is then handed back as the machine's fault, and the leader rests a pilot that keeps doing so.
While the look is out, jobs that need the same folders go back at once, but for one in ten times that wait.

**Test.** `TestAJobIsHandedBackWhileItsRepositoryOrAMountHangs`.

**Cost.** Sent files are put into a new sandbox only once it is built. Each look that is left behind holds a thread or a supervisor until its disk answers.

**Not covered.** A program that has started and hangs in a read is ended only by `--time`.
