# 8102 and 8103: a law branch missed a shared file, and lost what it wrote into an input

**Found by** an independent model tester of 0.9.0. **Fixed.**

**How it showed.** A branch read a calibration from a folder that all branches have as an output, if it was there. It gave 10 for 50, with no warning (8102). Another wrote into the folder that it required, and the changes never came home (8103).

**Cause.** One list of a branch's targets excused every miss and every write within them. But a shared output is not sent, and an input does not come back.

**Fix.** A miss is excused only within what was sent, and a write only within what goes back. A branch fails if it looked in a shared folder for a file that its caller has, or if it changed an input. Hidden and compiled files in an input do not count, as elsewhere.

**Cost.** A branch that lists a shared folder fails once that folder has other files at home.

**Test.** `test_a_branch_neither_misses_a_shared_file_nor_changes_an_input`.
