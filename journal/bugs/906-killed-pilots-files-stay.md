# 906: killed pilots left their jobs' files on the worker

**Found by** an independent model tester of the sites.

**How it showed.** Each kill took more of the disk for good.

**Cause.** A pilot with no `--dir` makes a new folder, so none ever met an old one.

**Fix.** It first removes this account's default folders whose lock is free. It does so only on a local file system: on a shared one, another machine's lock may not show.

**Test.** `pilot.TestANewPilotRemovesOnlyWhatKilledOnesLeft`.

**Cost.** The removal delays that pilot's start. Not measured.
