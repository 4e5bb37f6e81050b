# A job that commits whole failed or waited because the grid cut it

**Found by** an independent model tester of steps and saves.

**How it showed.** A merge asked for 120 MB where the job had asked for 80, and fitted no pilot. A part passed `max_output`, though the result was a few bytes. Eight starts of a program that stays up used all of `--time`.

**Cause.** The merge added twice its parts to a `--disk` that already covered them. A part was held to the limits of a result. Each piece's start was charged.

**Fix.** The merge asks for more only if its parts pass `--disk` (see 1484). The part of a job that merges is held to `max_output` only step by step, and a piece gives up its other steps before it has more files than a part holds. Only the first piece pays for the start.

**Test.** `TestLimitsGiveOneOutcomeWholeOrCut` (seeded), `TestNoPartHoldsMoreFilesThanAParcel`, `TestAStartThatOnlyTheCutNeedsIsNotCharged`, and the queue's story `pieces`.

**Cost.** The capability of a job that merges lets its pilot store `max_output` for each step. A step that overfills a part runs twice.
