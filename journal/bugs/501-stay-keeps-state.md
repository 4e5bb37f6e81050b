# 501: steps under `tess.stay` were not fresh runs

**Found by** an independent model tester of the Python package.

**How it showed.** Outputs lost their ends, exit handlers and threads never finished, and modules and scratch files carried over to the next step. All committed as complete.

**Cause.** Each step ran the script again inside one interpreter.

**Fix.** Each step is a forked child that runs in the real `__main__` and ends by Python's own exit. Only a short list of slow libraries is imported before the fork, and only those that the script imports before any code of its own. New files are removed between steps. After a step that changes a sent file or leaves a process, the program exits, and the pilot starts it again in a clean folder.

**Test.** `python/tests/test_stay.py`, which compares each step with a direct run.

**Cost.** A step of a script that only imports uproot takes 0.23 s against 0.04 s, where a new process takes 0.73 s. With ROOT it is 0.3 s against 0.03 s, and 1.5 s. That is one run of 20 steps, on a busy machine. What ROOT compiles is compiled again for each step.
