# 4800: ROOT's shared generators repeated by routes that no word showed

**Found by** an independent model tester of the clients.

**How it showed.** Every job made the same toy through `generate` in a sent header, `randomizePars`, or `gRandom` in a sent JSON file.

**Cause.** They were seeded only if the Python code had one of a list of words ([4717](4717-grandom-repeats-when-unnamed.md)).

**Fix.** The list is gone. Both are seeded whenever sent code uses ROOT, or its imports have started ROOT.

**Test.** `test_code_of_cpp_may_draw_from_the_shared_generators`. It replaces a test of the list, and compares two real jobs.

**Cost.** ROOT starts before the function, even if that only imports it. RooFit's library took 0.07 s and 10 MB more in one run.
