# Draining an origin let out results that its copy disputed

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** An origin had shown other bytes for a file that had been read, so `get` refused the results. Once it was drained, for whatever reason, `get` gave them, and it could be removed with what may have been the only sound copy.

**Cause.** A drain was taken for the operator's word that this copy was the wrong one.

**Fix.** A dispute stands until the copy is mended or the origin removed. Its drain fails the check while the copy differs.

**Test.** `TestADrainSettlesNoDispute`.

**Cost.** The results stay refused meanwhile. `--allow-equal-inputs` still fetches them.
