# 4872: `TRandomMT64(0)` drew alike in every job

**Found by** an independent model tester of the fixes.

**How it showed.** Toys repeated, though tess took the generator to have no seed.

**Cause.** It was made anew with a seed of 0, which the standard library's engines take as a seed like any other.

**Fix.** Those get a random seed.

**Test.** `test_roots_generators_draw_alike_in_two_jobs_only_if_they_have_seeds`.

**Cost.** Give another seed than 0 to have the same stream in each job.
