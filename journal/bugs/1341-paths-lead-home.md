# 1341: a module that was sent got the caller's path to its data

**Found by** an independent model tester of the clients.

**How it showed.** `Path(__file__).parent / "sf.txt"` did not exist in the job, and a scale factor was dropped. A `ctypes` library failed every job.

**Cause.** The caller's globals replaced those that the job's import had made rightly.

**Fix.** Where the job has a copy of a module, a path under its folder at home becomes that of the job's file, if there is one. So does the path of a sent file in the caller's working folder, if the job cannot see it. A C library and its functions go by name, with their prototypes.

**Test.** `test_paths_follow_a_module_that_was_sent`; `test_a_function_gives_what_it_gives_at_home`, with a C library.

**Cost.** None measured.
