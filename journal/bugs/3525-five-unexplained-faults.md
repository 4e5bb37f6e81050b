# Five faults that were each seen once

**Found by** an independent model reviewer of the journal. **Open.**

**How it showed.** A job of 2 s waited 80 s beside a slow origin, and a sound cache stood aside for four minutes ([slow parts](../slow-parts.md)). A [`dataset warm`](../placing-by-day.md) and a [preview](../partial-results.md) did not end. A sound job [lost a try](../warnings.md).

**Cause.** Unknown.

**Fix.** None. No way to repeat any of them is known.

**Test.** None, for the same reason.

**Cost.** None.
