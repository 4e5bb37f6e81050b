# 4812: `tess.map` accepted a function that skips what a global set has seen

**Found by** an independent model tester of the clients.

**How it showed.** 40,100 distinct events for 40,000, since each process has its own set.

**Cause.** A trial's fork has already seen its events, so every call gave 0, which obeys all the laws of a sum.

**Fix.** A number is refused if the job's own call gave it over a dozen events or places, the trial's gives 0, and events with new numbers fill it only at their first call ([4922](4922-rare-random-sum-is-refused.md)).

**Test.** `test_events_that_a_global_set_has_seen_would_be_counted_again_elsewhere` and `test_a_table_may_be_loaded_at_the_first_call`.

**Cost.** None for sound work. A count of files that were seen is too small to be noticed, and stays a part of [2390](2390-map-adds-constants.md).
