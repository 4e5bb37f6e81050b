# 1336: a set had another order in each job

**Found by** an independent model tester of the clients.

**How it showed.** Counts for each name in a set were added to the wrong bins.

**Cause.** Each Python process has its own seed for hashes.

**Fix.** The jobs of `tess.map` get `PYTHONHASHSEED=0`. A set of texts or numbers that is sent arrives as a subclass that iterates in the caller's order.

**Open in 0.6.0.** A set that the function makes has the job's order: a session's secret for hashes is random bytes, which `PYTHONHASHSEED` cannot express. With `key=` the result may be another session's, so no order can be right.

**Test.** `test_a_set_has_one_order_in_all_jobs`, `test_a_set_has_the_callers_order`, `test_a_job_has_the_sent_files_and_the_order_of_sets`.

**Cost.** `type(names) is set` is false for such a set.

**In 0.7.0.** Witnesses now refuse it, unless only rare events show it and no variable holds a differing number ([how](../map-checks.md)).
