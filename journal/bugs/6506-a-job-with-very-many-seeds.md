# 6506 and 7111: a job with very many seeds blocked every listing

**Found by** two independent model testers. **Fixed.**

**How it showed.** Two abandoned looks at a job with 100 million seeds made every user's `tess status` fail for a minute, and took 3 GB. Such a job could never be listed or fetched.

**Cause.** A listing worked out every seed. One user could hold all the turns for listings, and nothing in a listing noticed that its caller had gone.

**Fix.** A job lists its first million seeds, and `more_seeds` counts the rest. There is one more turn than any user may hold. Every read on behalf of a user fails once that call has ended.
Sending the seeds' key for the client to expand was dropped: the manifest of such a job would take 1 GB.

**Tests.** `TestAListingOfSeedsIsBounded`, `TestOneUsersLongListingsLeaveATurn` and `TestReadingEndsWithItsCaller`.

**Cost.** The manifest of a job with over a million seeds no longer has them all. One more listing may run at once. Two users together can still take every turn, each for one page.
