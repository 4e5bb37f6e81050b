# 3323: the page gave outputs without the warnings of `get`

**Found by** an independent model tester of the web page.

**How it showed.** A task over two copies of a file was only "done".

**Cause.** The sentences were written in the command.

**Fix.** Package `results` has them, for both: counted copies and mixed code. The page also says if it shows only a retry's jobs.

**Test.** `web.TestWhatIsShownIsWhatRan`.

**Cost.** None.
