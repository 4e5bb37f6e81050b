# A client of 0.6 was not told that its task would expire

**Found by** an independent model tester of the operators' tools.

**How it showed.** With `keep_outputs` set, `submit` of 0.6.0 said nothing of an expiry, and the outputs were later deleted.

**Cause.** The answer gave the time only in a field that 0.6 does not know.

**Fix.** It is also among the answer's warnings, which every release prints. This release's `tess` says it once.

**Test.** `TestAnExpiryIsAmongTheWarningsThatAClientOf06Shows`.

**Cost.** A client of 0.7.0 says it twice.
