# 1607: what `lru_cache` holds is forgotten

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 for 1,470 after `config()["pt"] = 50`, where `config` is cached. With a cached `__new__`, `LUMI.get(Year(2018), 1)` missed: 3,000 for 9,000.

**Cause.** A job's cache started empty.

**Fix.** A cached `__new__` is called again, so that the job's cache learns of the object. If it takes arguments and the class has no `__getnewargs__`, the object is refused.

**Open in 0.6.0.** Every other cache is empty in the job, as in 0.5.0. Sending the entries was tried and taken out: it gave a wrong result (1801) and uploaded private data (1806). Nothing tells an entry that the caller changed from one that rightly differs in a job.

**Test.** `test_a_cached_constructor_knows_the_objects_that_were_sent`, `test_objects_of_a_cached_constructor_that_a_job_cannot_know_are_refused`.

**Cost.** That refusal also meets a function that never calls the constructor.

**In 0.7.0.** Witnesses now refuse it, unless only rare events show it and no variable holds a differing number ([how](../map-checks.md)).
