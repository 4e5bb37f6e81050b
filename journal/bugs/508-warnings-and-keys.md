# 508: Python dropped the warning of an incomplete result, and refused a script's own key

**Found by** an independent model tester of the Python package.

**How it showed.** `wait` and `get` said nothing after `skip_failed`. The same script under the same `key=` was told to choose another.

**Cause.** The command's notes were thrown away. cloudpickle gives classes random ids, and sets of text change their order with the session.

**Fix.** The warning is passed on. Classes are named after themselves, and such sets are sorted.

**Test.** `test_wait_and_get_warn_of_what_was_left_out`, `test_a_function_gives_what_it_gives_at_home`.

**Cost.** A key from an earlier release counts as another task's. A set of other objects can still change its order, which refuses the key and runs nothing.
