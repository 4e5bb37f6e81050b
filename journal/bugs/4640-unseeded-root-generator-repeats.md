# 4640: ROOT's generators with no seed drew alike in every job

**Found by** an independent model tester of the clients.

**How it showed.** Four toys from a global `TRandom3(0)`, or from `gRandom`, gave one number four times.

**Cause.** Every `TRandom` was sent with its state, and `gRandom` starts from 4357 in each process.

**Fix.** A generator is seeded anew if the source has a seed of 0, or a computed one, and its state comes from no seed that is known (`rootrandom.py`). `gRandom` and RooFit's generator are seeded anew if the code has a word that may draw from them, as numpy's shared one is.

**Test.** `test_roots_generators_draw_alike_in_two_jobs_only_if_they_have_seeds`.

**Cost.** `gRandom.SetSeed(42)` at a module's top no longer holds in a job. Seed it in the function. A generator with a computed seed that has given over a million numbers is taken to have none.
