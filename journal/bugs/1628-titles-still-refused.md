# Some titles and patterns are still refused as formulas

**Found by** an independent model tester of the fixes; the fix of 1243 caused it, and that of 1426 is incomplete.

**How it showed.** Beside a label of that name, `rgx{mass.*}`, `p_{T}^{jet-1}`, `#scale[0.8]{jet-mass}`, `$\rm{jet-mass}$` and `$2^{n-1}$` need `--text`. 0.5.0 took them.

**Cause.** `endsTeX` knows no `^`, `[0.8]` or `\rm`, and `suffixed` takes any label with more joined on.

**Why it is open.** It was found in the round's last hour, and no fix was tried. Each exception also lets a real formula through as text, which is worse than a refusal that names its cure.

**Test.** `known-issues/1628-titles-still-refused.sh`, which is expected to fail.
