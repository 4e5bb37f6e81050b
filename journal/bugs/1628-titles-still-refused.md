# Some titles and patterns are still refused as formulas

**Found by** an independent model tester of the fixes; the fix of 1243 caused it, and that of 1426 is incomplete.

**How it showed.** Beside a label of that name, `rgx{mass.*}`, `p_{T}^{jet-1}`, `#scale[0.8]{jet-mass}`, `$\rm{jet-mass}$` and `$2^{n-1}$` need `--text`. 0.5.0 took them.

**Cause.** `endsTeX` knows no `^`, `[0.8]` or `\rm`, and `suffixed` takes any label with more joined on.

**Fix.** Braces after `^` or any TeX command belong to it, and `name.*` is no formula.

**Test.** `split.TestBracesThatMayBeAFormulaAreRefusedAndThoseOfTeXAreNot`.

**Cost.** A formula in a TeX command's braces, as in `#bf{mass+1}`, is taken for text.
