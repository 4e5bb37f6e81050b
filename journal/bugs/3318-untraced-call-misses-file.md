# 3318: on an untraced pilot, an Executor's call missed a file in silence

**Found by** an independent model tester.

**How it showed.** A call that reads `cut.txt` if it exists gave 0 for 25.

**Cause.** Only the tracer recorded missed names, and a call did not say that it had none.

**Fix.** Without a tracer the job notes what Python itself opens or looks for, so that the usual lack is refused, in `tess.map` too. Compiled code is still unseen, so any other result gives the `Unchecked` warning.

Where work is repeated at home, a file of the working folder that it [reads there](2065-lack-beside-sent-module.md), and that the job lacked, is refused too. `test_without_a_tracer_a_file_that_another_program_reads_here_is_missed` tests that.

**Still open.** What compiled code misses in work that is not repeated, or outside the working folder. Without ptrace or seccomp the kernel reports no failed lookup: inotify and fanotify tell only of files that exist. Matching the code's texts against the files at home would refuse any script that names its own plot. Keeping Python off such pilots would stop all its work on a grid that cannot trace. `test_without_a_tracer_a_lack_of_compiled_code_is_refused` is expected to fail.

**Test.** `test_without_a_tracer_a_lack_is_refused_and_the_rest_is_unchecked`.

**Cost.** A wrapper around `os.stat` on such machines; not measured.

**In 0.9.0.** Python's jobs [run only where they are traced](../one-comparison.md). `test_a_function_runs_only_where_it_is_traced` tests it.
