# A restore could be overtaken by a dead leader's last entries

**Found by** a model's check of the promises under faults.

**How it showed.** A restore that was made seconds after the stores had been cut off succeeded, and the grid then refused to serve, since it had gone on.

**Cause.** Entries that the dead leader had sent were still on their way when the restore looked. A proxy that holds them back gives just that refusal on release 0.7.0.

**Fix.** A store hangs up on a leader that is silent before it answers a restore.

**Test.** `TestADeadLeadersLateEntriesDoNotOvertakeARestore` and `TestSettlingHangsUpOnlyOnALeaderThatIsSilent`.

**Cost.** Up to 3 s for a restore.
