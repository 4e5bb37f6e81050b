# 4642: `tess.map` failed on some of ROOT's objects

**Found by** an independent model tester of the clients.

**How it showed.** A `TH2Poly` raised, a returned `df.Histo1D()` crashed, and a `TMatrixD` failed with no advice.

**Cause.** `TH2Poly::Add` has no default factor, and an `RResultPtr` cannot be pickled.

**Fix.** The factor is given, a data frame's result stands for a copy of its value, and matrices and vectors are refused in words.

**Test.** The last three tests of `test_adding.py`.

**Cost.** None.
