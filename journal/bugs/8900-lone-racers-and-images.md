# 8900, 8901, 8902, 8903, 8904, 8905 and 8906: racers, new leaders and images

An independent model tester found these while trying to break the fix of 6804 and 5761 (a696937f), which offers a move to a racer that has outlived its rival.
Each showed on a real grid, and passed its control. That fix caused 8901 and 8903. The tester saw 8900, 8902, 8904 and 8905 on 0.9.0 too.

| Bug | How it showed | Cause |
|---|---|---|
| 8900 | A job with an image of 38 s was reclaimed, and went on from its racer's 14 s, beside an idle machine of its class at the next site. | `goesOnByImages` looks only at the rival's own site. |
| 8901 | A lone racer on a drained host was told to leave, and lost all its 32 s. | The offer never asked whether anything could resume the image. |
| 8902 | A steady racer was stopped after 26 s for an image whose class was gone. | `goesOnByImages` takes any live pilot of the rival's site as able to resume it. |
| 8903 | A lone racer on a pilot of 0.9.0 never left, and a later reclaim took the job from 56 s back to 3 s. | The offer is sent only once the pilot says that the attempt is movable, which an old pilot never says of a racer. |
| 8904 | `tess why` counted ended attempts as running unsaved. | They were counted for `Unsaved` or `Declined`, and forgotten only for `Unsaved`. |
| 8905 | After a change of leader, a waiting job refused an idle reclaimable machine of its class, and started again. | A task counts as saving only once this leader has heard a running attempt store an image. A job that comes with one does not count. |
| 8906 | A new leader gave up an image after one lease, and not ten. | `ImageWait` gives one lease to a class that this leader has never seen. |

## What is fixed

**8901.** A lone racer is told to leave only while `Scheduler.Resumable` finds that its own slot, or an idle one of its region, welcomes the job with that image. That is the test which matching and repacking use.
The planner decides nothing by it, and the model still lets such a racer leave at once. A racer that stays keeps its images apart, and is not raced while it saves.
`TestARacerThatIsAloneLeavesOnlyIfAMachineWouldResumeIt` failed before, and the tester's script passes.

**8903, in part.** A racer on a pilot of 0.9.0 counts as able to save once it has worked for an interval with no image declined, if an earlier attempt stored one. `TestARacerThatIsAloneLeavesAPilotOfRelease09` failed before.
The tester's script still failed with that: the racer left and resumed, but the script's last machine was of this build, which refuses every image of 0.9.0. No dispatcher could pass it, but a grid that is all 0.9.0 does, so it stays as the script of what is left. With a last pilot of 0.9.0 it passes, and loses nothing.
That showed a danger in the move itself, since a class does not name the release. So a lone racer stays while its class has pilots of both releases.

**8904.** An attempt that ends is always forgotten. `TestAnAttemptThatHasEndedIsNotCountedAsUnsaved` failed before, and the script passes.

## What is open

The rest of 8903 needs the class to name the images' format, so that no job goes to a pilot that must refuse it. Other moves in a mixed grid seem, from reading, to run the same risk.

The fix of 8901 caused [8960](8960-a-lone-racer-that-stays.md).

8900, 8902, 8905 and 8906 have scripts in `known-issues/saving/`, and no fix of them has been tried.
One rule should end 8900 and 8902: ask whether a pilot of the image's class takes work anywhere. The model's `behindImage` must change with it.
For 8905 a job with an image should count as saving, and for 8906 an unseen class should count as emptied when the leader began.
These four change the planner or its model, whose full-size nights were being measured, so they were left for a change that is measured by itself.
