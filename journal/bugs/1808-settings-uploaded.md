# 1808: values were uploaded only to be compared

**Found by** a model developer, in a review of the fixes of 1601 to 1609. An independent model tester's report on those was lost, and may have had it under another number.

**How it showed.** `np.seterr(all=CFG['all'])` at a module's top uploaded all of `CFG`, with its password. A variable that an import gave to a package went too.

**Cause.** The fixes of 1334 and 1604 sent each value that an import hands over.

**Fix.** Unless sent code reads it, one digest goes in its place. Variables that go into C++, and C++ that is joined from texts, still travel.

**Test.** `test_what_no_sent_code_reads_is_not_uploaded`, `test_a_setting_that_stays_at_home_is_still_compared`, `test_a_variable_that_decides_a_packages_setting_must_be_given`.

**Cost.** A variable that goes to a package's setting must be given in `env=`.
