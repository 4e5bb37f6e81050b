# An emptied matchmaker could not find the others

**Found by** an independent model tester of the operator's tools.

**How it showed.** Its token named only the first, which had moved. It waited for ever.

**Cause.** It did not listen until it had joined, so the members that called it could tell it nothing.

**Fix.** Members give their address in the TLS handshake. An emptied one listens, notes those, and tries them too. It checks their certificates as any other's.

**Test.** `TestAnEmptiedMatchmakerFindsThoseThatCallIt`.

**Cost.** One more name in a handshake, which older members ignore.
