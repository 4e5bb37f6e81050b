# `chmod` excused a sent file that the disk had damaged

**Found by** an independent model tester of the fixes, by reading.

**How it showed.** In a test, a sent file's bytes changed with no date to tell of it, the program ran `chmod +x` on it, and the run was kept.

**Cause.** Any new ctime was taken for a program that had written to the file and set its date back.

**Fix.** The tracer tells whether a program has set any date. If it has not, a new ctime excuses nothing. It still does in a run that is untraced, or that sets some date, as `tar` does.

**Test.** `TestOnlyAProgramThatSetsDatesExcusesACopyThatHasChanged`.

**Cost.** Each call that sets a date stops once at the tracer. It is not measured.

**The rest.** Such a run is now made again with fresh copies, and the change is taken for the program's only if the same file changes again (`TestASentFileThatChangesUnderItsOldDateIsTheProgramsDoingOnlyIfItDoesSoAgain`).
A program that rewrites a sent file to the same size and date runs its first step twice in each attempt.
