# One store's hung disk stopped commits

**Found by** an independent model tester of half-dead nodes.

**How it showed.** With one of three disks frozen, up to 20 of 24 jobs were still storing their output after 50 leases.

**Cause.** A sound store waited for its hung partner twice as long as its own heartbeat lasted, so it never tried the third. The hung store looked alive, since it answered from memory.

**Fix.** A store with a call to its disk waiting for a quarter of a lease (at least 5 s) refuses at once, as one whose disk fails does. A partner's heartbeats count as the first store's progress, and it gives up on a stuck partner while it still has time for another.

**Test.** `TestAStoreWhoseDiskFailsOrHangsIsLeftOutUntilItIsWell`, `TestAServerOutlastsAPartnerThatHangs`.

**Cost.** A disk that is merely that slow turns uploads away until its call returns. Uploads that reach it before it is noticed wait up to two leases.
