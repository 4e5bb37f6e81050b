# The wrapper ran another program, or none

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `mass=125.sh` never ran and the job committed. With `transfer_executable = false`, the machine's `sum` ran in place of the job's.
- **Cause:** `env` took the name for a variable, and a relative name was looked up on `PATH`.
- **Fix:** Such a name is started through `nice -n 0`. A relative name is the input of that name; if there is none it is refused, except in an image.
- **Test:** `TestTheRightProgramGetsTheRightFiles`, `TestPlansThatAreInDoubtAreRefused`
- **Cost:** `executable = python3` with `transfer_executable = false` and no image is refused.
