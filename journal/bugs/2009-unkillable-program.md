# 2009: a program that could not be killed outlasted `--time`

**Found by** an independent model tester of the core.

**How it showed.** A job looked up a file on a FUSE file system whose daemon took the request and never answered. It stayed `running` for good, beside an idle sound pilot.

**Cause.** The supervisor waited without limit to collect what it had killed, and the pilot for the supervisor.

**Fix.** The supervisor gives up when no killed process has ended for 30 s, and the pilot a minute after it ordered the kill. Nothing is kept from the run, and its sandbox is not used again.

**Test.** `sandbox.TestARunEndsThoughAProcessCannotBeCollected`, `sandbox.TestAKilledRunEndsThoughItsSupervisorHangs`.

**Cost.** The process keeps its memory until its file system answers, while the slot is given out again. A sound run whose leftover child takes over 30 s to die is run again.
