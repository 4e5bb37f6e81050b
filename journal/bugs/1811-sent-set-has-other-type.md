# 1811: a sent set was not found by its type

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** A table by type, as PyYAML has, missed it.

**Cause.** Since 1336 it arrives as a subclass.

**Fix.** The subclass is equal to `set`, and hashes alike.

**Test.** `test_a_sent_set_is_found_by_its_type`.

**Cost.** `type(names) is set` is still false.
