# 1604: ROOT still got the default cut after `config.PT = 50`

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 for 1,470, where a method or `vars(config)` built the C++, or the declaring function had another name.

**Cause.** The check of 1504 followed none of these.

**Fix.** It follows methods and constructors by name, names that assignments and imports give, and all of a module's globals for `vars` and `__dict__`. The job fails by name.

**Still open.** It still reads the source, so other ways escape it, such as `ROOT.ptcut = config.PT`. No fix was tried for that.

**Test.** `test_a_setting_that_goes_into_cpp_indirectly_is_compared`. `test_a_setting_that_an_import_assigns_to_a_package_is_noticed` is expected to fail.

**Cost.** More false alarms like those of 1605: a namesake of a method counts, and so does any global of a module that is given to `vars`.
