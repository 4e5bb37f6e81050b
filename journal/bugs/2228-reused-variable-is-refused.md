# With `--stay-up`, a script that uses a variable's name twice is refused

**Found by** an independent model tester of the fixes.

**How it showed.** `for f in *.py; do chmod +x $f; done; f={slice}; python3 -m tess.stay a.py $f` is sound, and is refused. Another name for the variable mends it.

**Cause.** Since the fix of 2149 a variable holds whatever it is given anywhere.

**Tried.** Going by the order of the script was tried first. It missed branches and earlier exports, and committed wrong results (2149).

**Settled.** No variable may be given a placeholder now, as the manual always said, so the check follows none and the refusal no longer depends on names. The script above is still refused; `python3 -m tess.stay a.py {slice}` says the same. `set -a` and reused names are accepted.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.
