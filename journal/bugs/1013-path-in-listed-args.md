# A sent path in a listed job's `args` did not arrive there

**Found by** an independent model tester of the clients.

**How it showed** Jobs failed for lack of a file that only their `args`, or a command typed after `--file`, spelt out.

**Cause** A task file's files were named as it was read, from its `command` and `merge` alone.

**Fix** They are named once the whole task is known, from the jobs' arguments too.

**Test** `TestATaskFileSendsWhatItsPathsMean`.

**Cost** None.
