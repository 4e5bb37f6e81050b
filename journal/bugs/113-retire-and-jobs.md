# `key retire` threw running jobs away

**Found by** an independent model tester of the known limits.

**How it showed.** A job's finished output was refused, and a pilot whose relays were away for a moment exited with its jobs.

**Cause.** The job's capabilities and the site's token were signed with the old key. A pilot took any refusal of that token for the end of its session.

**Fix.** `retire` refuses while an attempt from before the rotation is live, unless it has `--force`. A pilot that has jobs keeps its session until a relay refuses it, or its token is revoked.

**Test.** `TestKeysAreRotatedAndRetiredUnderLoad`, `TestABusyPilotKeepsItsSessionWhenItsSitesKeyIsRetired`.

**Cost.** A retirement waits for the longest job, and scans the live attempts. Optional fields.
