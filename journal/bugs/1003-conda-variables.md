# A conda environment's variables were not those of `conda activate`

**Found by** an independent model tester of the clients.

**How it showed** Jobs saw `BLIND=***unset***`, lacked the variables of `env_vars.d`, and had those of `conda env config vars set` in place of what scripts made of them. Added through a link, `env-2024` became `env-2024-2024`.

**Cause** The state was copied last and as it stood, and the folder's path was replaced in any text.

**Fix** In the order of conda's `activate.py`: the packages' variables, the state over them, no unset ones, and then the scripts. Only whole paths are moved to the prefix.

**Test** `TestCondaVariablesAreThoseOfActivation`.

**Cost** None. Software that was added before keeps its variables until it is added again.
