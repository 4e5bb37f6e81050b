# 8436: a law branch that only read its input failed

**Found by** the model that tested the fix of 8103, which caused it. **Fixed.**

**How it showed.** A branch kept its connection to an SQLite database in its input folder, and failed for `c.db-shm`.

**Cause.** Every new file in an input folder counted as a change that would be lost.

**Fix.** SQLite's `-shm` does not count, nor does an empty `.lock`, `-wal` or `-journal`. A write leaves a journal that is not empty, or changes the database, and is still refused.
It is a list of names. To pass over every empty file, or every one that is still open, would lose a marker or a log in silence.

**Test.** The two cases of `Queried` in `python/tests/test_law.py`.
