# 7203 and 5484: a map's outputs held input events

**Found by** an independent model tester of sites and rights. The manual had admitted it for skims (5484).

**How it showed.** A user who was refused a private dataset fetched a colleague's count of it, and had 2,259 of its 4,500 cut events. The same events were delivered with a skim.

**Cause.** Jobs packed whole ranges into their outputs, for the session to repeat. An executor's first call did so with its input files.

**Fix.** A witness now says only where its events are. The judge [reads them again](../one-verdict.md#where-the-events-come-from) with its own user's rights.

**What stays.** A record has the answers of a few single ranges, and sums of the function's local numbers for those. Outputs of 0.9 keep their events until they are removed.

**Test.** `test_no_output_holds_an_event_that_was_not_returned`.

**Cost.** The user's machine must reach a region's caches, and reads a few ranges from them.
