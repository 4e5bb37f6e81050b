# One user's searches kept others from listing

**Found by** an independent model tester of the guards.

**How it showed.** Beside 600 searches by one user, another's `get` gave up after 30 s.

**Cause.** Long listings share a few turns, first come first served.

**Fix.** Each user has one place in the line.

**Test.** `TestAListingWaitsForOneOfEachUserWhoFloods`.

**Cost.** None.
