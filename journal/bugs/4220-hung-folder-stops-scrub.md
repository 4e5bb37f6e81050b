# A store's hung folder stopped the scrub of all its disks

**Found by** an independent model tester of the core, by reading.

**How it showed.** In a test whose bookmark blocks its writer, the scrub stopped after one pass.

**Cause.** The scrub waited for its bookmark to be written in the store's own folder.

**Fix.** It is written aside, one write at a time.

**Test.** `TestTheScrubGoesOnWhileItsBookmarkHangs`.

**Cost.** None.
