# A second matchmaker that dies while a third is being replaced stops the group

**Found by** an independent model tester, in the simulation, while fixing [5035](5035-replacement-on-a-dead-members-word.md).

**How it shows.** One of five is down, a second restarts, and a third dies in the few round trips between the second's removal and its promotion. The three that run have no leader until one of the other two returns.
Nothing is lost, and a restore is the way out if neither does.

**Cause.** A replacement is three changes. In between the group has four voters, of which only two run.

**What was tried.** Waiting for a fresh entry narrowed the window from a second to about 60 ms in the simulation, and cannot close it. Two ways could, and neither was built:

- One joint change from the old id to the new. That needs the old id's acknowledgement or a majority without it, so the rule on abstaining would have to be argued again.
- Never replacing a sound disk unless the group has a member to spare, and letting the stores answer for it once it is needed. It would then not vote for as long as another member is down.

**Test.** `TestThreeOfFiveElectALeaderThoughOneWasBeingReplaced` is expected to fail.
