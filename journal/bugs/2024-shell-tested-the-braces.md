# With `--stay-up`, the shell tested the text `{input}`

**Found by** an independent model tester of the clients.

**How it showed.** `case {input} in *mc*)` never matched, so simulation was committed unweighted. `[[ ]]` and `F={input}; export F` did the like.

**Cause.** The fix of 1927 looked only at arguments, assignments to commands and redirections.

**Fix.** Tests, substitutions, arithmetic and changed expansions are refused too, and the script's variables are followed into all of these.

**Test.** `split.TestACommandThatCannotStayUpIsRefused`.

**Cost.** `${F:-x}` is refused, though it would work. A script that the command only calls, or one that uses `eval` or `set -a`, is not followed.
