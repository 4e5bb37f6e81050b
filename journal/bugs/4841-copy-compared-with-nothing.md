# A partial copy passed when the new stores could not see the old folder

**Found by** a model developer, by reading, while fixing 4840.

**How it showed.** A completed folder was compared with the old one by a store of the new place. If that had no disk or credentials for the old place, any folder with the mark passed.

**Cause.** The comparison passed over what the original did not show, and the check against the log was made only while no store saw the old folder.

**Fix.** The order carries both checks. A store that does not see the old folder's mark, or has the same path for both, makes the second.

**Test.** `TestTheOneStoreThatSeesOnlyCopiesIsNotDrained`, for the same path. A store without the old credentials has no test of its own.

**Cost.** None.
