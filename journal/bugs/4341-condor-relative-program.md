# 4341: `--condor` started a program by a relative path

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A script that changed folder, and then read `$(dirname "$0")/cuts.sh`, committed its default cut. A real pool gave the right one.

**Cause.** HTCondor starts a program by its whole path, and tess did as `./NAME`.

**Fix.** So does tess.

**Test.** `TestTheRightProgramGetsTheRightFiles`.

**Cost.** None.
