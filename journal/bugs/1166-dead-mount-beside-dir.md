# A dead mount beside a pilot's folder stopped its jobs

**Found by** an independent model tester of the fixes.

**How it showed.** Every sandbox failed with `transport endpoint is not connected`.

**Cause.** Each entry of a rebuilt folder was looked at and bound.

**Fix.** A folder that holds a mount point, by the kernel's table, is shown whole, and its secrets are covered. Still open, by reading: the search for sibling pilots looks into each entry beside `--dir`, and waits for one that hangs.

**Test.** `TestAFolderThatHoldsAMountIsShownWhole`.

**Cost.** There a secret that is replaced or made, or a pilot that starts, can show to a job that is already running, as in 0.5.0.
