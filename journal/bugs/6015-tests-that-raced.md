# 6015: two tests raced with themselves

**Found by** runs under load, and traced by an independent model tester. **Fixed** in the tests, with every assertion kept.

`web.TestCancelRetryAndDownload` clicked a button that loads a page, and went on while that page was loading, so Chromium lost the next click's node. The page was right. Clicks that navigate now wait for their page.

`relay.TestParkedOutputsTakeTurnsOnTheLinkTheSmallestFirst` read a list without its lock.

**What is left.** One failure of the `userapi` tests, whose output was lost, has never been seen again.
