# 1504: ROOT got the default cut, though the caller had set another

**Found by** an independent model tester of the fixes.

**How it showed.** 2,670 events for 1,470: after `settings.PT = 50` before the import, with a constructor that declares, and with `os.environ.setdefault(KEY, ...)`.

**Cause.** The check of 1334 took any constant for fixed, followed only functions of the same module, and saw only variables that were named by a literal.

**Fix.** A constant is fixed only within its own module's import. The check follows constructors, other own modules' functions and classes' attributes, and a variable's name through assignments and loops. It still reads the source, so what 1334 leaves open stays open.

**Test.** `test_using_what_could_not_come_fails_by_name`; `test_a_function_gives_what_it_gives_at_home`, with variables whose names are values.

**Cost.** A caller who changes such a setting after the import gets the failure too.
