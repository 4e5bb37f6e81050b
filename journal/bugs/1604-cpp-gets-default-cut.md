# 1604: ROOT still got the default cut after `config.PT = 50`

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 for 1,470, where a method or `vars(config)` built the C++, or the declaring function had another name.

**Cause.** The check of 1504 followed only plain calls of ROOT's interpreter.

**Fix.** It follows methods, constructors, other names and `vars`. An assignment into a package that the sent code uses, a call of its setters, and any call of ROOT's that is made for its effect count as a declaration does. The job fails by name.

**Still open.** The check reads the source. It misses a setting that goes through another object or `builtins`, a call whose name is not a setter's, and a file whose name is computed. Nothing records the import at home, which may precede `import tess`. The settings of 2062 are right all the same. One case of `test_a_setting_that_reaches_a_package_through_an_object_is_noticed` is expected to fail.

**Test.** `test_a_setting_that_goes_into_cpp_indirectly_is_compared`, `test_a_setting_that_an_import_assigns_to_a_package_is_noticed`, `test_an_import_may_give_a_package_code_that_reads_a_changed_setting`.

**Cost.** A setting that was changed after the import fails the job too, since nothing tells when it changed.
