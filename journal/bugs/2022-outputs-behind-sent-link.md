# Outputs behind a sent link to a folder were dropped

**Found by** an independent model tester of the clients.

**How it showed.** With `ana/run/plots -> ../plots` and `--output ana/run`, the plots were missing from a complete result.

**Cause.** Such links were passed over, and since the fix of 1921 more of them arrive as links.

**Fix.** What the program wrote behind one is kept, unless it is an output under another name, which a merge would count twice.

**Test.** `job.TestWhatIsWrittenBehindASentLinkIsKeptOnce`.

**Cost.** One walk of each such folder.
