# A signal to all of a pilot's processes committed a run that it had cut short

**Found by** an independent model tester of steps and saves.

**How it showed.** A program that stops early on a signal and exits 0 committed 7 of 30 events: with `--stay-up`, with SIGINT, or when it got the signal before its supervisor. A reviewing model also showed it with no notice at the pilot (218).

**Cause.** The supervisor told only of SIGTERM, only when a program ended, and the pilot forgave it unless notice followed within 250 ms.

**Fix.** The supervisor reports seven signals at once through a pipe, and any of them spoils every run that does not save. Each run then has a probation of 250 ms, for which its saves and its report wait while later steps go on.

**Test.** `TestNothingIsKeptOfARunWhoseSandboxWasSignalled`, `TestASignalThatReachesTheSupervisorAfterTheRunSpoilsIt`, `TestASaveWaitsForTheProbationOfItsSteps`.

**Cost.** A job commits up to 250 ms later; its slot is free meanwhile. On a busy machine with 4 slots, one `echo` took 0.30 s against 0.05 s, and 300 of them 2.7 s against 0.7 s (one run each). With all of this release's fixes, an idle machine ran 876 trivial jobs a second against 2,151. A run that ends less than 250 ms before such a signal runs again. With a lease under 2 s, steps pause for their saves.

**Since 0.7.** [Jobs are now traced](../tracing.md), so each signal's sender is known (`TestNothingIsCommittedOfARunWhoseProgramAloneWasSignalled`). The fix above is left for runs that cannot be, where a signal to the program alone is still not seen.

**Still open for untraced runs.** The kernel tells only a program and its tracer, so I found nothing more to watch. Such a job is now marked `untraced` in the manifest, through saves, parts and reuse (`TestAJobSaysIfAnyOfItsStepsWasUntraced`). That is no fix, and `TestAnUntracedRunWhoseChildIsKilled` is expected to fail.

**Only on request.** A pilot that could not trace used to warn and go on, and a program with a debugger or a short call was started again untraced. Now the pilot exits with the cause, and such a job fails and names `TESS_TRACE=0`.
A script that succeeds after a crashed process was lent to gdb runs again traced, with gdb kept out. What is left of 201 needs `TESS_TRACE=0`, `--no-tracing` or `--allow-unguarded`. `tess up` gives the last, and says so, on a machine that needs it.
The cost is that sites without `ptrace`, and users of strace or LeakSanitizer, must add an option. Tests: `TestAPilotThatCannotGuardJobsWorksOnlyIfItsSiteSaysSo`, `TestAProgramWithADebuggerRunsUntracedOnlyIfAskedTo`.

**In 0.9.** The doubled send was tess's own doing, and [is gone](../ignored-signals.md#untraced-sends-of-i386-programs).
What is left is a signal or a failed call that an untraced program swallows. The kernel tells only the program and its tracer, and here a person has forbidden a tracer, so no batch system could see it.
