# 6308: sound Parquet files were called damaged

**Found by** an independent model tester, with public files.

**How it showed.** A key with no value, or a total of 0 rows beside filled row groups, failed a job that pyarrow could have run.

**Cause.** The footer was decoded into parquet-go's types, which demand fields that the format makes optional.

**Fix.** Only the fields that tess uses are decoded, and a total of 0 gives way to the groups.

**Test.** `rootfile.TestParquetMetadataNeedsNoValue`. The public files were not at hand, so a total of 0 is untried.
