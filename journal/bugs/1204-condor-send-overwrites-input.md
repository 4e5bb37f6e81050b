# A sent file overwrote a submit file's input

**Found by** an independent model tester of the fixes.

**How it showed** With `transfer_input_files = v2/cards`, `--send cards/a.txt` replaced the input's `a.txt`, and the job committed.

**Cause** The fix of 1013 sends a path that listed jobs spell out under that path too. It searched the wrapper's scripts, and the check for clashes knew only the name at the top.

**Fix** With a submit file, a sent file arrives only at the top.

**Test** `TestAFileSentWithASubmitFileArrivesOnlyAtTheTop`.

**Cost** None.
