# 713: a streaming job with an oversized input ran alone

**Found by** an independent model tester of the documents.

**How it showed.** Of eight jobs that each read ten bytes of a file larger than the cache, one ran, beside seven idle slots.

**Cause.** A task's first job is given room for all its inputs, since nothing is known of what it reads. That was more than the cache has, and was given back only when the job ended. Meanwhile no job with inputs was let in.

**Fix.** When the scheduler learns what a running job reads, it judges the job again. It keeps room for that much, or passes through if that is too much to pin.

**Test.** `schedule.TestRoomForAnOversizedInputIsGivenBackOnceItsJobIsSeenToReadLittle`, and the two after it.

**Cost.** The first job still runs alone for a fifth of its time, or five leases. If it reads much, it then loses its pin, as later jobs of its task never have one. At most three jobs pass through a region at once, as before.
