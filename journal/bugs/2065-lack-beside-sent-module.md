# 2065: a lack beside a sent module passed in silence

**Found by** an independent model tester of `tess.map`.

**How it showed.** 2,000 for 12,000: a `glob` beside `__file__` found no tables.

**Cause.** Nothing in the job's own folder was noted, and a sent module's `__file__` is there.

**Fix.** Such a path comes back as the one beside the caller's module, and so does one through its parent folder. A pattern comes back with its number of matches, so that other files beside the module do not count. A relative name that the user's code missed, or a pattern with no match, comes back too, and is compared with the names that the working folder had when `map` was called.

**Open in 0.6.0.** Only the session that called `map` knows that folder, which must not change a task's key. Nothing is noted under `~`, in a forked child, or of a relative name in another program. Three more would refuse sound work: a pattern that matches some files, as those sent from another folder; a listing of the job's own folder; and the caller's name of a sent file, which code tries before the job's. Three cases of

**Test.** `test_sending_relative.py`, `test_a_lack_beside_a_sent_module_is_noticed`, `test_a_lack_next_to_a_sent_modules_folder_is_noticed`, `test_a_folder_that_was_sent_beside_a_module_may_grow`, `test_a_job_may_make_files_beside_a_sent_module`.

**Cost.** `os.listdir` or `os.walk` of a sent module's own folder is refused if the caller's has more names, since nothing shows which were wanted. Use `glob`. A fallback after a miss by a relative name is refused if the working folder has that file.

**In 0.7.0.** A job now has sent files at the caller's paths, by mounts, and the tracer records what it misses ([how](../map-checks.md)). A listing of the working folder by compiled code or another program is left to the witnesses.

**Since then.** The tracer cannot say what a folder was listed for, but a command can (`shell.py`). A wildcard, a bare `ls` or a `find . -name` in a command that Python starts now counts as a pattern, once the tracer has seen its folder listed. The sessions "another program's listing", "a shell's pattern" and "a search" test it.

A job now also reports what it had of a folder that was listed for an unknown purpose. The fork at home watches the other files there with inotify while it repeats the witnesses, and a file that is read and not written is refused (`opened.py`).
That covers a pattern in a script or in compiled code, though no repeated answer differs. It costs one more run of the witnesses. The sessions "a script's pattern" test it.

**Still open.** Code that only looks at the listed names, or reads every file, as ROOT does when it searches for a library. Counting every listing would refuse all work with ROOT. `test_a_session[a listing of the working folder that no command shows]` is expected to fail.

**In 0.9.0.** Any listing during a call [needs the whole folder](../one-comparison.md). The expected failure is now a test.
