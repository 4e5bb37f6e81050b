# `run-local` mixed two runs' outputs

**Found by** an independent model tester of the clients.

**How it showed** The folder that it named still had files of the run before.

**Cause** It unpacked over what was there.

**Fix** It refuses a folder that has an earlier run's `stdout`. It removes nothing, since the folder may hold the user's own files.

**Test** `TestRunLocalMixesNoRunsOutputs`.

**Cost** A second run needs `rm -r` or `--dir`.
