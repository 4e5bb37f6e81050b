# A store with a full folder placed copies by its old site

**Found by** an independent model tester of the fixes to the stores, by reading.

**How it showed.** It was shown only in a test.

**Cause.** A store takes up a new site by starting again, which waits until it has saved its identity.

**Fix.** It places copies by the site that the directory gives it.

**Test.** `TestAStorePlacesCopiesByItsListedSite`.

**Cost.** None.
