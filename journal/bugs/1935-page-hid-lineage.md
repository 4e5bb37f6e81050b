# 1935: the web page showed a merge of a short task as plainly done

**Found by** an independent model tester of the clients.

**How it showed.** `tess wait` said that it was not complete.

**Cause.** The page showed only the task's own skipped steps.

**Fix.** A task's page shows all that its lineage leaves out.

**Test.** `web.TestThePageAgreesWithTheCommands`.

**Cost.** None.
