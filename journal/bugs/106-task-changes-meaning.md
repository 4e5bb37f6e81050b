# 106: a task meant one thing on old pilots and another on new ones

**Found by** an independent model tester of the operator's tools.

**How it showed.** A 0.4 pilot committed new tasks without their files. A task of 0.4 that was half done at the upgrade ran another command in its other half.

**Cause.** Pilots fill in placeholders and pick outputs, and a task did not say whose rules it was accepted under.

**Fix.** A new task that 0.4 would read differently asks for a tag that its pilots lack, and likewise for 0.5. An older task has no such mark, and may be of 0.4 or 0.5. If its script fills differently under the two, the dispatcher holds it with the reason. Its owner's release gives it today's rules and the tag. Keeping more files than 0.4 would have is not held: it loses nothing.

**Test.** `split.TestTasksThatRelease04WouldMisreadAskForNewerPilots`, `dispatch.TestAnOldTaskWhoseMeaningIsUnknownIsHeldUntilItsOwnerChooses`, `cmdline.TestWhichScriptsFillAsIfPasted`.

**Cost.** One gated field. Pilots of 0.4 get fewer tasks. A task of 0.5 with `${job}`, or an unquoted label of several words, in its script is held once in the upgrade.
