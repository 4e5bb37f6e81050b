# A lost region's own jobs kept others set aside

**Found by** an independent model tester who checked a record of requests against the promises.

**How it showed** After a region was lost, a few jobs that fitted only there kept another user's waiting beside idle slots, for up to four hours.

**Cause** As many jobs were released as there were idle cores, whether or not they fitted one, and those that did not never left the count.

**Fix** Only jobs that fit an idle slot are released for it, and one that has not started after five leases no longer counts.

**Test** `TestJobsThatFitOnlyALostRegionKeepNoOthersAside`.

**Cost** More jobs may be released while slots wait for data, and so run in both regions.
