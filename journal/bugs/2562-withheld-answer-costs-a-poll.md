# After the stores returned, the first task took 15 to 20 seconds longer

**Found by** a model's check of the promises under faults.

**How it showed.** All three stores were killed, and two started again. A task that was submitted just then took 15 s, in 5 runs of 5.

**Cause.** Its job was bound a moment before the stores were back, so the pilot's answer was dropped. The pilot then waited out its poll.

**Fix.** The leader holds such an answer for up to 2 s. If the stores are still away it sends an empty one, so that the pilot asks again. The same task then took 0.4 s.

**Test.** `TestAPilotWhoseAnswerIsWithheldDoesNotWaitOutItsPoll`.

**Cost.** While the stores are down, a pilot for which there is news asks every few seconds. Not measured.
