# 1926: an environment's `bin` hid what its scripts put before it

**Found by** an independent model tester of the clients.

**How it showed.** A script in `activate.d` put a patched program first on `PATH`, and the jobs ran the stock one.

**Cause.** `bin` was moved to the front.

**Fix.** The scripts' order is kept.

**Test.** `client.TestCondaVariablesAreThoseOfActivation`.

**Cost.** Software must be added again to get it.
