# 5760 and 5761: a racer with `--auto-save` went on alone, and images were dropped

**Found by** the last [check of the promises](../promises-0.9.md), seeds 57005 and 57010. Earlier checks had left raced jobs out of P6. **Fixed**; the limit at the end was [mended later](6804-5761-a-lone-racer-and-its-images.md).

**How it showed.** The interval was 8 ticks. A job was reclaimed at tick 63, with notice, and went on from tick 37 (5760). Another lost 33 ticks at its second reclaim (5761). Neither loss has a bound.

**Cause.** When an attempt is lost, its racer may go on alone if it has no saves to make. That test knew of checkpoints and steps, and not of images. A racer's images are filed apart, and lose to the job's own within a step.
So a racer that had begun from an earlier racer's old image took the place of a rival that was far ahead. And all that a lone racer did afterwards was lost at the next reclaim, to the dead rival's last image.

**Fix.** A job that has an image which can be resumed, on the racer's machine or at the rival's site, follows the rule of `--checkpoint`. The racer saves and leaves if it is shown to be ahead.
Otherwise it is stopped, the job resumes from the rival's image, and is raced again from the racer's. A racer of a job with no image yet is stopped if it has run for less than an interval.

**Cost.** The job loads an image once more. A racer that was ahead, but not clearly so, needs a second slot to keep its lead.

**What is left.** If the rival's site has gone and its image does not fit the racer's machine, the racer still goes on alone, which is the point of insurance. Should it be lost too, its images do not count.
To mend that, a pilot must be told that its saves are now the job's own, and a load must pass over images of another class.

**Test.** `TestARacerThatResumedAnImageLeavesWithItsRival`.
