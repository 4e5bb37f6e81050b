# 3307: law's jobs lacked luigi's flags and `law.cfg`

**Found by** an independent model tester of whole analyses.

**How it showed.** With `--Cuts-pt 35`, jobs cut at the default of 20, and law exited 0.

**Cause.** Only a branch's own parameters were sent.

**Fix.** The parsed flags, both configurations and the variables that they name are put in force before the job imports the user's modules (`lawconfig.py`). Sending the files was rejected: they may include others, and variables or code may have changed them. The folders of law itself stay the job's.

**Test.** `test_a_branch_has_the_flags_and_the_configurations`, beside `--workflow local`.

**Cost.** Whatever is in the configurations is stored with the task.
