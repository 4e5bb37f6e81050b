# With `--stay-up`, a script that uses a variable's name twice is refused

**Found by** an independent model tester of the fixes.

**How it showed.** `for f in *.py; do chmod +x $f; done; f={slice}; python3 -m tess.stay a.py $f` is sound, and is refused. Another name for the variable mends it.

**Cause.** Since the fix of 2149 a variable holds whatever it is given anywhere.

**Open.** Going by the order of the script was tried first. It missed branches and earlier exports, and committed wrong results (2149).

**Test.** `known-issues/2228-reused-variable-is-refused.py`.
