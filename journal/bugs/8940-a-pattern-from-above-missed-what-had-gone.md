# 8940: a pattern from above the working folder missed a file that had gone

**Found by** an independent model tester of the fix of [8922](8804-8807-8809-three-faults-of-sound-maps.md).

**How it showed.** A function counted `Path("..").rglob("gain")`. The file was not sent, and the script removed it after calling `map`. The result was 0 where the session had 1, and it passed its check.
`glob("../**/gain", recursive=True)` did the same for a file in a removed folder. Release 0.9.0 has no check of removed files at all.

**Cause.** The pattern was rewritten and given to `fnmatch` whole, on the assumption that `**` stands for no folder above a removed name. And there `*` also matched slashes, so `glob("../*")` refused a sound map if any file had been removed.

**Fix.** The pattern is matched name by name, and `**` stands for any number of them. Both rewritings are gone.

**Test.** `test_a_pattern_from_above_is_matched_name_by_name`.

**Cost.** A removed folder may have held anything, so it counts for `../**/x`, as it did for `**/x`.
