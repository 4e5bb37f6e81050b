# 1022: a user's wrong list failed the check

**Found by** an independent model tester of the clients.

**How it showed.** One wrong size made `grid --check` report a bad replica for a day.

**Cause.** An origin reported every mismatch with the catalogue, whoever had said what the file should be.

**Fix.** It asks the leader whether the entry rests on one user's word. If so the read fails, and nothing is reported.

**Test.** `datasets.TestAUsersWrongListIsNoFaultOfTheArchive`.

**Cost.** A new call, `Replicas.Vouch`, for each mismatch.
