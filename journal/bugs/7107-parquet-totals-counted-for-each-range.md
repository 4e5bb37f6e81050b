# 7107: a Parquet file's metadata was counted once for each range

**Found by** an independent model tester of the command line.

**How it showed.** pyarrow copies a table's metadata into what it writes. Four ranges of a skim each carried the file's sum of weights.

**Cause.** [The view](../copied-trees.md) hides only ROOT's objects.

**Fix.** Every reader gets the metadata with the footer, so no trap can show who uses it, and to strip it would have `metadata.get("sumw", 1)` go on in silence. So a later range is refused if the file, or a friend,
has a value with a digit or with binary bytes, unless `--also-read` names its key. Keys under which libraries keep a schema do not count, but for what users put there (see below). `tess.map` waives this for a function that does not take `chunk`, which gets only arrays.

**Test.** `rootfile.TestALaterRangeOfAParquetFileNeedsItsTotalsNamed`, and `test_only_a_function_that_could_read_a_parquet_files_total_must_name_it`.

**8334.** Another tester's total of 8,000 still came to 32,000, since pyarrow keeps a frame's `attrs` under the key `pandas`, which was passed over whole. So were awkward's parameters.
Now digits in those `attrs`, and parameters that are numbers, count too. `rootfile.TestATotalIsFoundAmongALibrarysOwnMetadata` shows it.

**Cost.** Sound ranges over a file with a date or a version in its metadata need `--also-read`.

**Still open.** A total in a column's own metadata, in an awkward parameter that is a text, or in a TTree's `UserInfo`, is not looked for.
