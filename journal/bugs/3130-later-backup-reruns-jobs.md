# A backup that was ahead of the stores ran the running jobs again

**Found by** an independent model tester of restores.

**How it showed.** A backup was taken while the stores were down. Its restore skipped numbers and ended the running jobs.

**Cause.** Only a state that came from a store counted as whole.

**Fix.** A backup is preferred only if it has all that the stores have, so it is whole on the same terms. The simulation already held it to that.

**Test.** `TestABackupThatIsAheadOfTheStoresSkipsNothing`.

**Cost.** None.
