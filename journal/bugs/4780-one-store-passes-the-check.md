# A grid with one store passed the check, and committed no job

**Found by** an independent model tester of the control plane.

**How it showed.** The check said ok, and a job ran and never committed. The manual said that such a grid needs only its one store.

**Cause.** That holds for the log alone. The check counted stores only if the settings asked for more than two copies.

**Fix.** The check fails with one store, and says why. With none it still passes, since the matchmakers of a new grid are checked first. The manual says what one store is enough for.

**Test.** `TestAGridWithOneStoreFailsTheCheck`.

**Cost.** None.
