# 3302: a coffea processor that returns `self.output` counted chunks again

**Found by** an independent model tester of whole analyses.

**How it showed.** One million events gave 4.2 million.

**Cause.** A job kept one processor for all its chunks. coffea's `Runner` unpickles one for each.

**Fix.** So does tess (`anew.py`). The copies share what cannot be pickled, which 0.7.0 could run, and numpy's unseeded generators, whose copies would give every chunk the same numbers.

**Test.** `test_each_chunk_has_a_new_processor_and_new_random_numbers`, which needs no coffea.

**Cost.** One unpickling for each chunk, as in `Runner`.
