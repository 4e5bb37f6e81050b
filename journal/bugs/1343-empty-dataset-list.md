# 1343: `tess.submit(dataset=[])` ran one job over nothing

**Found by** an independent model tester of the clients.

**How it showed.** The task was done, with no input read.

**Cause.** An empty list gave no `--dataset` flag.

**Fix.** It is refused.

**Test.** `test_an_empty_list_of_datasets_is_refused`.

**Cost.** None.
