# 2103: a job that was given back shunned its pilot after the cut had healed

**Found by** an independent model tester of the recent fixes for cuts.

**How it showed.** A pilot could not reach a job's save for twelve leases, and gave the job back. After the cut the job waited for a busy host, beside that idle pilot.

**Cause.** The fix of [1908](1908-resume-on-a-cut-off-pilot.md) reports that as a fault, so the job waited up to 240 leases for another host.

**Fix.** That of [2102](2102-jobs-shun-idle-pilot-after-outage.md). After the third give-back in a row the long wait stays, since the next attempt may give the save up.

**Test.** Those of 2102.

**Cost.** A job that is given back three times still waits up to 240 leases for a busy host, even if the cut heals meanwhile.
