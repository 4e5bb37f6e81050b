# For a submit file, `retry --send .` in a subfolder replaced all inputs

**Found by** an independent model tester of the clients.

**How it showed.** Every job then failed on a missing input.

**Cause.** Any `.` was taken for the folder of the submission.

**Fix.** It is placed by the rule of 1924, and refused if it lacks one of the inputs that it would replace.

**Test.** `client.TestAResendingForASubmitFileLeavesNoInputStaleOrMissing`.

**Cost.** None.
