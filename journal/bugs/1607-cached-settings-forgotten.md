# 1607: what `lru_cache` holds is forgotten

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 for 1,470 after `config()["pt"] = 50`, where `config` is cached. With a cached `__new__`, `LUMI.get(Year(2018), 1)` missed: 3,000 for 9,000.

**Cause.** A job's cache starts empty. Since 1501 objects were made without `__new__`, so the cache did not learn of them.

**Fix.** A cached `__new__` is called again if the class has `__getnewargs__`.

**Still open.** Every other cache is empty in the job, as in 0.5.0, and so is that of a `__new__` without `__getnewargs__`. Python has no public way to read a cache. No fix was tried; refusing every cache that is in use would fail most sound ones.

**Test.** `test_a_cached_constructor_knows_the_objects_that_were_sent`. `test_a_change_to_what_a_cache_holds_is_noticed` is expected to fail.

**Cost.** None known.
