# A site's limit on file sizes committed a cut output

**Found by** an independent model tester of the pilots.

**How it showed.** A pilot inherited `ulimit -f`. A script without `set -e` committed 5,242,880 of 10,000,000 bytes.

**Cause.** The tracer took `SIGXFSZ` and `EFBIG` for the program's own doing.

**Fix.** The tracer knows the limits that a program starts with. If a write meets the site's limit, by a signal, an error or a short count, the run is discarded. A lower limit that the program has set is its own. Where there is such a limit, the pilot also looks for a file that has reached it, which covers untraced runs.

The limits on address space, data and open files could hide a failure in the same way. Programs probe those and make do with less, so they spoil a run only if the process that met one fails and the script succeeds.

**Test.** `TestASitesLimitOnFilesSpoilsARun` and the three tests beside it.

**Cost.** Where a site limits address space or data, each `mmap` stops at the tracer. Where it limits file sizes, the job's folders are listed after each run. Neither is measured.
