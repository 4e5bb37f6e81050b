# 3118: a `get` under way called moved outputs lost

**Found by** an independent model tester of the stores.

**How it showed.** Stores were added and the old ones filled during a suspended `get`. Its manifest called 19 of 200 jobs' outputs lost.

**Cause.** The client asked only the stores that came with its listing of the jobs.

**Fix.** Before any read of a listed job's files or logs ends as gone, the client lists that job again, and asks the stores that the grid names then.

**Test.** `e2e.TestAnOutputIsFoundAtStoresThatItsListingLacked`.

**Cost.** One more call and one more round of the stores for each output that is really lost.
