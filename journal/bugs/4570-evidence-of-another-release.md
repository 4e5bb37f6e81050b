# 4570: a result of a later release could not be read

**Found by** an independent model tester of the Python fixes, as a lead.

**How it showed.** `result()` raised `TypeError` if the evidence beside a result had a field that the package did not know.

**Cause.** The stored fields were passed to the class as they were.

**Fix.** Unknown fields are left out, and the result is unchecked if one of them holds anything. Results of 0.7.0 load. The package of 0.7.0 still cannot read newer ones.

**Test.** `test_evidence_of_other_releases_is_read`.

**Cost.** None.
