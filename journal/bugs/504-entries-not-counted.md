# 504: `tess.map` passed over files

**Found by** an independent model tester of the Python package.

**How it showed.** A column that is split in one file, or `chunk_size=-1`, gave no chunks and no error.

**Cause.** Nothing compared the entries that `fn` was given with the range.

**Fix.** Each step does, each column must give a field, an exact name is never a pattern, and `chunk_size` must be positive.

**Test.** `python/tests/test_reading.py`, `test_a_chunk_has_entries`.

**Cost.** None.
