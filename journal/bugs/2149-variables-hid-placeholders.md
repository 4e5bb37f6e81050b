# With `--stay-up`, a variable still carried the braces into a file

**Found by** an independent model tester of the fixes.

**How it showed.** `N={slice}; cat >card <<E` gave every step the text `{slice}`, as did a variable that was exported first, or set in one branch.

**Cause.** The fix of 2024 kept only a variable's last value, and did not look into here-documents.

**Fix.** A variable holds whatever it is given anywhere in the script.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** None. `trap`, `eval` and a `tess.stay` that is quoted or in a variable are not followed.
