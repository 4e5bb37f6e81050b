# 1334: a job's import gave ROOT another cut than the caller's

**Found by** an independent model tester of the clients.

**How it showed.** A module read its cut from a file that was not sent, and declared the fallback: 2,670 events for 1,470. `os.environ.setdefault` did the like.

**Cause.** The import runs again in the job, and only its Python values can be replaced.

**Fix.** The globals that an import puts into C++ travel, and the job fails by name if its own import computed others. Variables that go into C++, or that a source sets and the sent code names, travel too.

**Still open.** A value that is read from an optional file and goes to C++ without being a global, or to another installed package, is the job's own. Nothing records what the import at home handed over, and comparing every global would upload passwords and break `key=` (see 1283). `test_an_import_that_gave_a_package_another_value_is_noticed` is expected to fail.

**Test.** `test_a_function_gives_what_it_gives_at_home`, with C++ and a variable; `test_using_what_could_not_come_fails_by_name`.

**Cost.** A caller who changes a computed global after it went into C++ gets that failure too.
