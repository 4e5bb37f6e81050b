# 1927: with `--stay-up`, a variable kept `{slice}` as text (also 1932)

**Found by** an independent model tester of the clients.

**How it showed.** `env SEED={slice} python3 -m tess.stay toy.py` made the same toy in every step. In `tess.stay a.py | grep x && calibrate`, the rest never ran.

**Cause.** The program fills only its own arguments, and ends a step without ending. Nothing checked the command for that.

**Fix.** A step's placeholder in a variable, a redirection or a command beside `tess.stay` is refused, as is a script that goes on after `tess.stay`.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** The check reads only the command, and not scripts that it calls.
