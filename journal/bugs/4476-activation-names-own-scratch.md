# 4476: conda's scripts gave jobs scratch folders that they lack

**Found by** an independent model tester of the fixes to access and datasets.

**How it showed.** `export TMPDIR=/tmp/$USER` made `mktemp` fail in every job.

**Cause.** Since [4340](4340-activation-without-home.md) the scripts know the account.

**Fix.** The usual variables for scratch and caches are left out if they name the account or its home, outside the software.

**Test.** `TestCondaVariablesAreThoseOfActivation`.

**Cost.** None.
