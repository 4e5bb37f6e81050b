# Outputs that overflowed to an unrelated region stayed there

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** The central stores were nearly full, so one region's outputs committed in another. Long after `rm` had emptied the centre, the check passed, and the loss of that region took 19 of 24 outputs.

**Cause.** A store looked for such outputs only after a change of the stores or a copy from outside, and took one that found no room as done.

**Fix.** A regional store keeps a list of the objects that have just come, however they came, and of those that could not go home yet. It goes through that once a lease. An output that has no copy in its own region or at the centre fails the check.

**Test.** `TestWhatOverflowedIntoARegionGoesHomeWhenThereIsRoom`.

**Cost.** The leader is asked once about each copy that comes to a regional store, in batches. The list has at most 100,000 entries. Neither is measured.
