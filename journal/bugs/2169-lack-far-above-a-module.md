# 2169: a lack far above a sent module passes in silence

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 6,000, with a file two folders above `__file__`, or a pattern one above.

**Cause.** Above the job's folder, only a path through a missing neighbour is taken for one beside the caller's module.

**Open in 0.6.0.** Other paths there are the machine's own too. A pattern is also compared only by its count, so a file sent from elsewhere can hide one that is missed. No fix was tried.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)).
