# 1243: `{1000+job}`, `{job + 1}`, and `{job:04d}` beside awk, reached every job as text

**Found by** an independent model tester of the fixes.

**How it showed.** All jobs committed with one seed.

**Cause.** The fix of 1107 needed the name first and no space, and checked nothing in a command that had awk, jq, xargs or perl anywhere.

**Fix.** Arithmetic and formats are read as such, with a known name anywhere in them. Such a program now excuses only its own arguments, and there only what could be its code.

**Test.** `split.TestAFormulaOfAPlaceholderIsRefusedAndOtherLanguagesAreNot`.

**Cost.** More braces need `--text` where they are meant as text.

**The rest.** `m_{offset+mass}`, `{job: 4}` and `{sqrt(job)}` were still taken. The first has the shape of the title `m_{Z+jet}`, and the second is YAML too, so both readings are refused where a name is a placeholder's.
Braces after a TeX command or `^` belong to it, and stay text. Test: `split.TestBracesThatMayBeAFormulaAreRefusedAndThoseOfTeXAreNot`. Cost: `N_{b-jet}` needs `--text` beside a label `jet`.
