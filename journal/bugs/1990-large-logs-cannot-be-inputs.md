# 1990: a task over many large logs was refused for good

**Found by** an independent model tester of the fixes.

**How it showed.** With 60 logs of 9 MB and 100 Mb/s to the stores, `submit --input-task T --glob stdout` always ended with "the grid is unreachable".

**Cause.** Since the fix of [211](211-logs-as-results.md) the leader read each log whole, to look for a cut, within the client's 30 s. A repeat began from nothing.

**Fix.** An attempt cuts its log within 256 KiB of the end, so only that is read if the job had no other. The log of any other job is still read whole, since an earlier attempt may have cut it under a lower limit. A search outlives its request and the leader remembers the result, so a repeat goes on from there.

**Test.** `userapi.TestALogIsReadOnlyWhereItsCutCanStand`, `userapi.TestASearchOfALogOutlivesItsRequest`.

**Cost.** The end of a log is read without its hash being checked. Where more must be read than 30 s allow, the command has to be repeated.
