# 1425, 1426: `{1000+job:d}` still reached every job as text, and some titles and code were refused

**Found by** an independent model tester of the fixes.

**How it showed.** Three jobs committed with one seed. `#sigma_{0-jet}`, R's `function(n) { n * 2 }` and awk's `{print}` outside awk's own arguments needed `--text`.

**Cause.** The fix of 1243 knew too few of Python's numbers, operators and formats, took a perl script's arguments for code, and treated all titles alike.

**Fix.** Formulas follow Python's f-strings. Code ends at the file that holds a program's script. After a command of TeX, a sum of labels is a title; `job` and `slice` count in anything that may be a file's name.
What may as well be a placeholder stays refused, as the guide now says: `sed 's/{name}/x/'`, and a program's own `f"{job + 1}"`.

**Test.** `split.TestAFormulaOfAPlaceholderIsRefusedAndOtherLanguagesAreNot`.

**Cost.** A few more braces need `--text`, such as the title `t_{cpu/job}`. A label's sum in a title, as in `#bf{mass+1}`, is text.
