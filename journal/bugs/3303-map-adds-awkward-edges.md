# 3303: edges were added if they were awkward's, or apart from their counts

**Found by** an independent model tester of whole analyses.

**How it showed.** Edges of 0 to 100 became 0 to 800.

**Cause.** The guard knew only numpy's arrays, in one dictionary.

**Fix.** It converts regular awkward arrays, and looks for the counts in the whole result. The [trials](2390-map-adds-constants.md) find edges that come with no counts.

**Test.** `test_edges_are_refused_wherever_their_counts_are`.

**Cost.** A conversion for each awkward array that is joined; not measured.
