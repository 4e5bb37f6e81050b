# After a store was started twice, the check passed over single copies

**Found by** an independent model tester of the fixes.

**How it showed.** Jobs committed with a copy on the second process. It was stopped, the check passed, and the next store's turn lost 7 of 30 outputs.

**Cause.** The first process took its address back with its old generation, so surveys and audits from before counted as current.

**Fix.** A store's generation changes whenever it finds another address under its name, which is before it joins again. That holds even if no peer saw the second process.

**Test.** `TestAStoreThatTakesItsAddressBackHasANewGeneration`.

**Cost.** One more survey by each peer, as after a restart.
