# 1605: "goes into C++" for values that go into none

**Found by** an independent model tester of the fixes.

**How it showed.** Once any class declares in `__init__`, a changed setting that is given to another class that calls `super().__init__` fails the job. So does a helper's set of what it has declared, after a trial at home. 0.5.0 was right.

**Cause.** The check of 1504 follows calls by their names, and compares every global that a declaring function reads.

**Fix.** A constructor is known by its class's name, and `super().__init__` by the bases'. A global that a declaring function alone tests, to decide whether to declare, and adds to is the job's own.

**Test.** `test_a_constructor_that_declares_nothing_may_get_a_changed_setting`, `test_a_helper_notes_what_its_own_process_has_declared`.

**Cost.** None. Other methods are still followed by name.
