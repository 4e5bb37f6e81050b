# The check blamed a region's link while the stores were down

**Found by** an independent model tester, with two stores of three stopped.

**How it showed.** The first lines of `tess grid --check` said that bound jobs had not reached their pilots, and to check the link between the relays and the matchmakers. The real cause came last.

**Cause.** No binding is revealed until two stores have it, and the new check of unseen bindings did not know that.

**Fix.** It says nothing while the stores hold bindings back. The check fails all the same, and names them.

**Test.** `TestBindingsThatDoNotArriveAreAProblem`.
