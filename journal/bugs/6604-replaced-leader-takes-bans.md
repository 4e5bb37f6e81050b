# A leader that a restore had replaced took bans

**Found by** an independent model tester.

**How it showed.** Two matchmakers were cut off during a restore, and led on after the cut. Five bans of eight went to them, exited 0, and were not in force.

**Cause.** The old leader knew that it had been replaced, but only calls that wait for the stores were refused. It also forgot that whenever the store that had said so fell silent.

**Fix.** A leader refuses every call, backups too, from when a store follows a later group until that store says otherwise. An admin's answer that learns of it while it waits is refused as well.

**Tests.** `TestAnAdminsEmptyAnswerWaitsForTheStoresToo` and `TestALeaderStaysReplacedWhileTheStoreThatSaidSoIsSilent`.

**Cost.** None. While such a leader reaches no store at all, it still takes an admin's change, and warns that the stores lack it.
