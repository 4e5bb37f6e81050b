# 1738: a file that was sent again left its other copy old

**Found by** an independent model tester of the clients.

**How it showed.** The job read the old `cuts.txt`, which had been sent both in `ana` and by itself. So too after `retry --send ana`.

**Cause.** A local file of the same name was taken for the copy's source, and a folder's files were not looked at.

**Fix.** Once all names are settled, one check looks for a changed file whose twin, with the same contents and date, stays behind and has no unchanged local source. That is refused, with both cures.

**Test.** `client.TestAResendingLeavesNoCopyStale`.

**Cost.** Two files that only look like copies need `--send-as` if the other has changed or gone too.
