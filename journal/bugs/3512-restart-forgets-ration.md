# A restart let one user fill the stores

**Found by** an independent model tester of the stores.

**How it showed.** The stores were restarted in turn while 40 jobs ran. Their user then left under 1 MB of 60, and nobody else could run.

**Cause.** A store's ration counted only what it had taken since its start.

**Fix.** What it cannot attribute counts against any user who has taken more than would be left. Saving the counts was rejected, since it would not cover an upgrade or copies from repair. The user's total in the capability was rejected, since that is as old as the job.

**Test.** `TestARestartDoesNotGiveAUserTheLastRoom`.

**Cost.** In a store's last 2.5%, after a restart, anybody's output waits if it would take over half of what is left. Each restart can still give jobs that were running half of it.
