# Tables with other columns were joined with gaps

**Found by** an independent model tester, among [fifty functions](../fifty-functions.md) and those that followed.

**How it showed.** `tess.Concat(pd.get_dummies(...))` had NaN where a direct run has False, and NaN is true as a boolean.

**Cause.** pandas fills the columns that a table lacks.

**Fix.** Such tables are refused, since only the user knows what a gap stands for. Empty tables and another order of the columns still pass.

**Test.** `test_tables_with_other_columns_are_not_joined_end_to_end`.

**Cost.** A function for which NaN was right must name its columns.
