# 1807: a logging handler's login was uploaded

**Found by** a model developer, who reconstructed it from an unfinished fix. An independent model tester's report on the fixes of 1601 to 1609 was lost, and may have had it under another number.

**How it showed.** It took only a function that logs.

**Cause.** The fix of 1242 sent the globals of all code that an import hands to a package in use.

**Fix.** They travel only for a hook that is assigned to an attribute which sent code names.

**Test.** `test_what_no_sent_code_reads_is_not_uploaded`.

**Cost.** A part of 1242 is open again.
