# A script could name an interpreter outside its sandbox

**Found by** a model developer, by reading.

**How it showed.** A script that began with `#!/proc/self/fd/7/../sh` ran a program of the host that no mount showed.

**Cause.** The supervisor keeps rebuilt folders' originals open. Its child still had them while `exec` looked the name up.

**Fix.** The child closes them first.

**Test.** `TestNoProgramIsStartedThroughAFolderThatTheSupervisorHasOpen`.

**Cost.** None.
