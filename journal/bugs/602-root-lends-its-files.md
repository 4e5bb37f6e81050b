# A root pilot's jobs read root's private files

**Found by** an independent model tester of the known limits.

**How it showed.** A job read a file of mode 0600 that root owned, in a `--mount`.

**Cause.** Mounts were id-mapped, so that root's files were the job's.

**Fix.** They no longer are. A mounted folder that is itself closed, as a fresh temporary one is, is shown entry by entry, each with its own permissions. A rebuilt folder keeps its permissions, which software laid over the host's files used to bypass.

**Test.** `TestARootPilotsJobsDoNotReadWhatIsPrivateToRoot`.

**Cost.** Software that only root may read must be opened with `chmod -R o+rX`.
