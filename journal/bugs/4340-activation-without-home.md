# 4340: conda's scripts ran without `$HOME`

**Found by** an independent model tester of the clients and connectors.

**How it showed.** `export CALIB=$HOME/envs/ana/calib` in `activate.d` gave jobs `/envs/ana/calib`, and a program with a default committed 21 for 42.

**Cause.** The scripts had only `PATH` and `CONDA_PREFIX`.

**Fix.** They also get `HOME`, `USER`, `LOGNAME` and `CONDA_DEFAULT_ENV`. Jobs get those only if a script changes them.

**Test.** `TestCondaVariablesAreThoseOfActivation`.

**Cost.** Software that was added before must be added again.
