# A passing read error on a pilot's disk committed a wrong result

**Found by** an independent model tester of the core.

**How it showed.** Reads failed for two seconds. A program ignored the error and exited 0, and its job committed without the input's checksum.

**Cause.** During a run the pilot only wrote to the disk, and it read the job's files only afterwards.

**Fix.** The probe of each second also reads a file past the kernel's cache. An error in that, or in the check of any job's files, spoils every run on the machine.

**Test.** `TestNothingIsKeptOfARunDuringWhichReadsFailed`.

**Cost.** A file of 4 KiB for each sandbox, and one read from the disk each second and after each run. Not measured.

**What it left.** An error that only the program's own read meets, as in a spell of under a second or at one weak sector that later reads well.
No probe can close that: as with a [full disk](206-full-disk-short-output.md), the kernel tells only the caller, and the read leaves no trace.
The kernel's own reports do not serve either: `FAN_FS_ERROR` needs `CAP_SYS_ADMIN`, and `syncfs` tells only of failed writes.

**Since 0.7.** [Jobs are now traced](../tracing.md), so the failed read or open is seen (`TestAReadErrorThatOnlyTheProgramMeetsSpoilsARun`). A failed `stat` or `access` still is not: tracing those cost a ROOT job of 9 s from 4 to 15%.

## Look-ups by name

A failed `stat`, `access` or `readlink` was seen only with `TESS_LEDGER=1`, or where a folder was rebuilt, so a program could take a file for missing. The tracer now stops at those calls in every run. `TestALookUpThatTheDiskFailsIsSeen` shows it. The earlier measure of the cost was 4 to 15% of a short job, and I did not repeat it.
