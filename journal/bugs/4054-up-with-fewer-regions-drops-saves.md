# `tess up` with fewer regions deleted jobs' saves

**Found by** an independent model tester of the operators' tools.

**How it showed.** A job had a save of 40 MB in the second region. After `tess down` and `tess up --regions 1`, it began again.

**Cause.** `up` removed the caches that the new shape lacked, with no drain.

**Fix.** If such a cache has saves, `up` first runs the servers in their old shape, and drains it. Refusing, as for a store, was rejected, since the saves may be of jobs that have ended.

**Test.** `TestUpWithFewerRegionsKeepsTheirJobsSaves`.

**Cost.** Such a start takes some seconds longer.
