# 4807: `tess.stay` failed a script with two imports of ROOT

**Found by** an independent model tester of the clients.

**How it showed.** `ValueError: ROOT.__spec__ is None` at every try.

**Cause.** Each import was looked up anew, and ROOT replaces its module with one that has no spec.

**Fix.** Each package is looked up once.

**Test.** `test_steps_do_not_share_what_root_draws_at_its_import`, which now imports it twice.

**Cost.** None.
