# 218: a signal to the supervisor was forgiven

**Found by** an independent model reviewer of the pilot.

**How it showed.** In a unit test, a run whose supervisor got SIGTERM committed partial output if the pilot had no notice within 250 ms.

**Cause.** The signal counted only together with a notice.

**Fix.** That of [201](201-signalled-runs-commit.md): the signal alone spoils the run.

**Test.** `TestNothingIsKeptOfARunWhoseSandboxWasSignalled`.

**Cost.** As there.
