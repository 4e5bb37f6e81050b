# After a cut on a thin link, a job could miss its furthest save

**Found by** a model developer, with the stricter check of replays.

**How it showed.** In `long-cuts 1 --scale 0.12 --data 0.3 --regions 6 --divisible 0.7`, a piece was stopped for a save that had 27 more steps. Its next attempt began in a third region a second after the cut had ended, and did those steps again.
In a later run, an attempt that had found no save kept its slot for six leases after the cut. That job did then go on from the furthest save.

**Cause.** By reading, the log kept no word of the further save, so the next attempt did not wait for those caches. In the later run, the leader compared an attempt with other saves only once it had computed for a quarter of a lease, and this one was waiting for its input.

**Fix.** The log keeps what a pilot says that an ended attempt had saved, once every matchmaker is past 0.7. The next attempt waits for that save for as long as it is ahead, up to five leases, and with growing patience.
The leader compares an attempt as soon as it has finished looking for its save.

**Test.** `TestTheNextAttemptIsToldOfTheSaveThatTheLastWasStoppedFor`, `TestAnAttemptThatFoundNoSaveIsStoppedWhileItWaitsForItsInputs`. The replay failed for one job before the fix and passed after it, in one run each.

**Cost.** An attempt may wait five leases for caches that are gone, where it waited one.
