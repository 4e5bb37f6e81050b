# The Go client's Control lost its key

**Found by** an independent model tester of the clients.

**How it showed.** With no answer, `Control` returned a plain error, so the caller could not repeat it safely.

**Cause.** It made up a key by itself, and not through `keyed`.

**Fix.** It uses `keyed`, and so returns an `UnknownOutcomeError`.

**Test.** `TestAnUnansweredControlGivesItsKey`.

**Cost.** None.
