# 1607: what `lru_cache` holds is forgotten

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 for 1,470 after `config()["pt"] = 50`, where `config` is cached. With a cached `__new__`, `LUMI.get(Year(2018), 1)` missed: 3,000 for 9,000.

**Cause.** A job's cache started empty.

**Fix.** The garbage collector shows what a cache holds. The objects that can change and be pickled travel. The job still makes each first call, which may declare C++, and then answers with the caller's object. That replaces the special case for a cached `__new__`.

**Test.** `test_a_change_to_what_a_cache_holds_is_noticed`, `test_a_cache_has_the_callers_objects_and_still_makes_its_first_calls`, `test_a_cached_constructor_knows_the_objects_that_were_sent`.

**Cost.** Cached tables are uploaded, as global ones are. Numbers, texts and objects of compiled code, which may be one process's handles, are computed anew.
