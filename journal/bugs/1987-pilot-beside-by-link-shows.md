# A pilot beside this one shows if its folder is a link or a mount point

**Found by** an independent model tester of pilots.

**How it showed.** Two pilots shared neither `/tmp` nor `/dev/shm`, and a job on one read a private job's file on the other.

**Cause.** The fix of 1623 skipped both kinds, since another disk may hang.

**Fix.** Links are followed as far as the pilot's own disk goes. A place on another disk is covered by the supervisor, as those of the roster are.

**Test.** `TestAPilotFindsThoseBesideItThroughLinks`, `TestAPilotThatStartsOnADiskBesideIsHiddenFromTheNextJob`.

**Cost.** If jobs see another disk beside `--dir`, each gets a new sandbox, which takes 5 s while that disk hangs.
