# After a cut on a thin link, a job can still miss its furthest save

**Found by** a model developer, with the stricter check of replays. **Open.**

**How it showed.** Once, in `long-cuts 1 --scale 0.12 --data 0.3 --regions 6 --divisible 0.7`. A piece was stopped for a save that had 27 more steps. Its next attempt began in a third region a second after the cut had ended, and did those steps again.

**Cause.** By reading: the log keeps no word of the further save. So the next attempt asks those caches twice, and does not wait for them.

**Fix.** None was tried. The leader could log what it has heard, which needs a gated command.

**Test.** `TestTheNextAttemptIsToldOfTheSaveThatTheLastWasStoppedFor`, expected to fail.
