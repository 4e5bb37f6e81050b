# 1736: steps under `tess.stay` drew the same `rand()` numbers

**Found by** an independent model tester of the clients.

**How it showed.** Eight slices of a PyROOT script committed one toy eight times.

**Cause.** Importing ROOT seeds C's generator and names the process, and steps are forked after that import.

**Fix.** Each step seeds that generator anew, and gives its `TProcessID` a new title.

**Test.** `test_steps_do_not_share_what_root_draws_at_its_import`.

**Cost.** None measured.
