# 6804 and 5761: a racer that outlived its rival lost its work

**Found by** an independent model tester (6804), and the recorded check of the promises ([5761](5760-racer-with-images-goes-on-alone.md)). **Fixed.**

**How it showed.** A job's images were being declined, so it was raced on a steady machine. When the first machine was reclaimed, the racer was stopped after 40 s, in favour of an image of 3 s (6804).
A racer that went on alone lost all that it had done at its next reclaim (5761).

**Cause.** A racer's saves are filed apart, and become the job's own only when it is sent away. The dispatcher either sent it away at once, whether or not it could save, or never did.
It also asked only whether the rival's image could be resumed, and not how old that was.

**Fix.** `retry.PassesImage` says whether a racer has done more than the image holds, for the dispatcher and the model alike. A racer with images that goes on is offered a move, like any other job.
Its pilot takes the offer once it has stored an image, and the job resumes as an ordinary attempt. One that cannot be saved stays, and may be raced itself. P6 loses its exception.

We also considered telling the pilot that its saves are now the job's own, which would spare the restart. The log would then have to name the saves of a racer that is live or was lost in silence, so it needs a new command.

**Cost.** One more restart, after which the job may have a slower machine of its class: one traced job went from 1.09 to 0.83. The fix caused [8901 and 8903](8900-lone-racers-and-images.md), and part of 5761 remains during an upgrade.
Run times are all that is known, so a racer on a slower machine can pass for ahead when it began afresh or cannot save.

**Tests.** `TestARacerThatIsAloneLeavesOnlyOnceItCanSave`, which also changes the leader, failed before. The script of 6804 passes. No run on real processes has yet followed a lone racer through a second reclaim.
