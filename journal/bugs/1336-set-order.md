# 1336: a set had another order in each job

**Found by** an independent model tester of the clients.

**How it showed.** Counts for each name in a set were added to the wrong bins.

**Cause.** Each Python process has its own seed for hashes.

**Fix.** The jobs of `tess.map` get `PYTHONHASHSEED=0`.

**What is left.** The order is not the caller's, which changes with each session, as it does between any two Python processes. Sending it would change the task's bytes and break `key=`. A set of objects that hash by address still has no fixed order.

**Test.** `test_a_set_has_one_order_in_all_jobs`.

**Cost.** None.
