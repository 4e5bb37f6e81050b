# A server that was started twice stayed "up" at a dead address

**Found by** an independent model tester of the operator's tools.

**How it showed.** A second start of the origin took its address in the directory, and was stopped. The check passed, and jobs waited.

**Cause.** The last to join sets the address, reports count by name, and the first process never joined again. A restore that brought back a moved server's old address had the same effect.

**Fix.** A server that finds another address under its name reports that, which fails the check. After a lease, if no server of its name is there, it joins again.

**Test.** `TestAServerThatWasStartedTwiceSaysSoAndGetsItsAddressBack`.

**Cost.** While both run, their reports alternate, so the check fails only some of the time; the listed one then serves. Two that cannot reach each other swap once a lease.
