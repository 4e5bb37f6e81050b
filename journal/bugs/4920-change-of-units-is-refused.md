# 4920: `tess.map` refused a function that rescales a column in place

**Found by** an independent model tester of the fixes.

**How it showed.** After `events["met"] = events.met / 1000`, a count was "0 for events that its process has had".

**Cause.** Trials got the array that the function had changed, and so divided twice. The fix of [4812](4812-global-set-of-seen-events.md) took their zeros for a global set.

**Fix.** Trials and the try of shapes get a shallow copy that was made before the call. If a sample of its buffers has changed, the range is read again. Always reading it again was built first, and fetched twice the bytes in `test_only_the_columns_named_are_fetched`.

**Test.** `test_a_function_that_changes_its_events_is_tried_on_those_of_the_file`.

**Cost.** A look at 256 numbers of each column for each range; it is not measured. A change in place to only a few events may go unseen.
