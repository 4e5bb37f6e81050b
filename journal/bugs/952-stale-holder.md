# A cluster's listing was refused if one server no longer had the name

**Found by** a test that failed now and then, `TestRealXRootDClusterIsListedWholeOrNotAtAll`.

**How it showed.** A folder or a copy was removed from one data server. Listing it was then refused, often every other time, with the false cause that another server's entry was a broken link. No listing was short.

**Cause.** The origin was wrong, not the test. A manager goes on redirecting to a server that once had the name, and that server's "not found" was taken for the cluster's.

**Fix.** After such an answer the other data servers are asked.

**Test.** `TestRealXRootDClusterListsWhatOneOfItsHoldersHasGivenUp`, and the old test, unchanged.

**Cost.** One more request to each data server, only after such an answer. Speed is not measured.
