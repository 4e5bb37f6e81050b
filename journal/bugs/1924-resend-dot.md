# 1924: `retry --send .` from inside the sent folder replaced nothing

**Found by** an independent model tester of the clients.

**How it showed.** The files landed at the top, and the jobs ran the old `ana/fit.py`.

**Cause.** A dot always meant the top.

**Fix.** If the task has a folder under the end of its path, the contents go to the one place that has nothing which the local folder lacks. If that does not settle it, the retry is refused.

**Test.** `client.TestAResendingFindsCopiesUnderAnyName`.

**Cost.** None.
