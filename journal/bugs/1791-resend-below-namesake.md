# 1791: a folder further up misled `retry --send`

**Found by** a model developer, whose temporary folder was named `data`: two tests of the client failed there.

**How it showed.** Below a folder `data`, a new `data/b` arrived as `b`, so jobs that were sent `data/` did not see it.

**Cause.** The two folders of that name each set the other aside as a source.

**Fix.** One further up is no rival unless the bundle has the next element of its path too.

**Test.** `client.TestAResentFileGoesWhereItsPathSaysOrIsRefused`.

**Cost.** None.
