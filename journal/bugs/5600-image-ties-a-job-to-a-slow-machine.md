# 5600: an image tied a long job to a slow machine

**Found by** a simulated night on a fresh seed, which ended at 2.41 times its bound. **Fixed.**

**Cause.** A job with an image may move only within its class. It was never counted as stranded, since it saves, and its racers were kept to the same class. So nothing helped it if that class had no better machine.

**Fix.** Such a job is raced afresh on a steady machine of any class, idle or the next to come free, if that would beat it by the usual margin.

**Cost.** With the rule that old racers keep their slots, 0.3% more computing. [The tail](../the-tail.md) has the figures.

**Test.** `TestAJobWhoseImageTiesItToASlowMachineIsRacedAfresh`, which failed before.
