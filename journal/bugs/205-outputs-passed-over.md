# Outputs were dropped beside a file named like the pattern, behind links, and when two got one name

**Found by** an independent model tester of the commands, and one of steps and saves.

**How it showed.** The job committed without them, as complete.

**Cause.** A pattern was tried as a name first and then not expanded; the search ignored errors, such as that of a link that leaves the folder; a repeated name was taken for the same file.

**Fix.** Both the name and its matches are taken. The search follows links as the program would, through all the folders that it can write to, so a match outside fails the attempt and a link with no match behind it does not. A clash of names fails it too.

**Test.** `TestNothingThatFitsAPatternIsPassedOver`, `TestTwoFilesAreNeverKeptAsOne`.

**Cost.** A folder that a pattern must search and cannot read now fails the attempt. Speed is not measured.
