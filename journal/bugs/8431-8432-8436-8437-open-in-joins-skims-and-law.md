# 8431, 8432, 8436 and 8437: what is left in joins, skims and law

**Found by** the model that tested their fixes. **Open.** No fix was built.

**8431 and 8432** are two sides of one guess. `tess.Concat` takes unnamed integer labels for places if they are smaller than the range's longest column. So it refuses a selection of pairs, which 0.9.0 joined, and renumbers the labels of `value_counts()`, as 0.9.0 did.
pandas keeps no trace of where an index came from. To drop the bound would renumber repeated event numbers in silence. To refuse every index that repeats would be safe, but refuses `table[cut]`.

**8436** came with the fix of 8103, which counts every new file in an input folder as a lost change. That includes those which a reader makes, such as SQLite's `-shm`.

**8437.** The verdict lets a column be of no type in a job where it is always missing. pyarrow reads all files by the first one's schema, and raises an error.
