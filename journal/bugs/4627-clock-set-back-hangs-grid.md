# `tess grid` hung after the leader's clock was set back

**Found by** an independent model tester of the core.

**How it showed.** With a relay down and the clock set back ten minutes, the check exited 75.

**Cause.** A new leader gives servers time to report. It kept the start of its office as a time of day, so that time did not pass.

**Fix.** It keeps the monotonic reading.

**Test.** `TestTimeInOfficeDoesNotGoByTheWallClock`.

**Cost.** None.
