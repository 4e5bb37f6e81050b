# 4803: an Executor's call hung on a pool that spawns

**Found by** an independent model tester of the clients.

**How it showed.** The workers died for lack of a function of the script, and `multiprocessing.Pool` started them again for ever.

**Cause.** Only the jobs of `tess.map` told a spawned process how to load the sent functions.

**Fix.** Calls do the same.

**Test.** `test_a_call_may_spawn_workers_for_a_function_of_its_script`.

**Cost.** Each spawned process loads the call and runs `setup`.
