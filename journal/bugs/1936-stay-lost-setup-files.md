# 1936: under `tess.stay`, every second step lacked the files that the command set up

**Found by** an independent model tester of the clients.

**How it showed.** After `tar xf calib.tar && python3 -m tess.stay`, six steps committed 2 1 2 1 2 1.

**Cause.** The pilot took those files as outputs, after the check for changes had run.

**Fix.** The check runs again when the next step is ready, and the program leaves without reading it. It is then started afresh.

**Test.** `test_no_step_is_taken_once_a_set_up_file_has_gone`.

**Cost.** Such a command starts anew for each step, unless `--output` leaves those files out.
