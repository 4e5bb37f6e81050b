# Some calls had no limit on their request

**Found by** an independent model tester of the guards between users.

**How it showed.** 1.5 MB of gzip to `Overview/Grid` took the leader past 1 GB.

**Cause.** Four handlers were mounted without a limit.

**Fix.** Each has one, which applies after decompression.

**Test.** `TestTheOverviewRefusesARequestThatIsTooLarge`.

**Cost.** None.
