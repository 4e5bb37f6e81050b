# 1334: a job's import gave ROOT another cut than the caller's

**Found by** an independent model tester of the clients.

**How it showed.** A module read its cut from a file that was not sent, and declared the fallback: 2,670 events for 1,470. `os.environ.setdefault` did the like.

**Cause.** The import runs again in the job, and only its Python values can be replaced.

**Fix.** The job gets a digest of each global, variable and file that an import hands to C++, or to a package that the sent code uses, and fails by name if it has others. Variables that go into C++ travel.

**Open in 0.6.0.** The check reads the source. It misses a setting that goes through another object or `builtins`, a call whose name is not a setter's, and a file whose name is computed. Nothing records the import at home, which may precede `import tess`. The settings of 2062 are right all the same. One case of

**Test.** `test_an_import_that_gave_a_package_another_value_is_noticed`, `test_a_file_that_decides_a_packages_setting_must_be_sent`, `test_using_what_could_not_come_fails_by_name`.

**Cost.** A caller who changes such a global after the import gets that failure too.

**In 0.7.0.** Witnesses now refuse it, unless only rare events show it and no variable holds a differing number ([how](../map-checks.md)).
