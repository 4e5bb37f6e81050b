# 311: a tab or a question mark in a name, on XRootD

**Found by** an independent model tester of the archives.

**How it showed.** A name with a tab read another file or hung. A pattern with `?` was refused.

**Cause.** The manager's redirects escape nothing, and were mended only for `%`. The look-up of a pattern as a name was an error.

**Fix.** They are mended for tabs too, and a cluster's folder with another control character is refused. A name with `?` goes on to be a pattern.

**Test.** `archive.TestRealXRootDClusterIsListedWholeOrNotAtAll`, `archive.TestRealXRootDHidesNothing`.

**Cost.** None.
