# A client of 0.6 is not told that its task will expire

**Found by** an independent model tester of the operators' tools. **Open.**

**How it shows.** With `keep_outputs` set, `submit` of 0.6.0 says nothing of an expiry, and the outputs are later deleted.

**Cause.** The answer gives the time in a field that 0.6 does not know.

**Why it is open.** No fix was tried. The grid cannot tell a client's release, so a warning would be said twice by all later ones.

**Test.** The script of this number in `known-issues/` is expected to fail.
