# 421: a live log froze, and the page showed old or partial state as current

**Found by** an independent model tester of the web page.

**How it showed.** Past 10 MB a running job's log stopped, in `tess logs` too. A stalled link gave no notice. A task with left-out steps was plainly done.

**Cause.** The client took a short piece for the log's end, but a piece also stops at the cut; it gave up after 100 pieces too. The page's fetch had no time limit, and no view read the left-out steps.

**Fix.** The client first asks where the logs end, and reads up to there. The page gives notice after 10 s without an answer, and shows left-out steps in all three views. A finished task's page still updates, and a waiting job's keeps the first line of its reason.

**Test.** `web.TestThePageAgreesWithTheCommands`, `TestAStalledLinkIsShown`.

**Cost.** One more round trip for a live log; the page now reads only its end.
