# 905: an edit of site.yaml stopped busy pilots

**Found by** an independent model tester of the sites.

**How it showed.** More `pilot.cores`, or less `pilot.time`, ended jobs on pilots that passed no limit.

**Cause.** Old pilots were judged by the new file's size and time.

**Fix.** Each counts with its own cores, and its time is in the ledger.

**Test.** `factory.TestPilotsKeepTheSizeAndTimeThatTheyWereAskedWith`.

**Cost.** A new optional field in the ledger. Pilots from an older ledger go by the file.
