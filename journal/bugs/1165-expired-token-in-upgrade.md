# A pilot with an expired token failed jobs during an upgrade

**Found by** an independent model tester of the fixes.

**How it showed.** Behind a relay of 0.5.0 it took jobs for ever, and each was interrupted until it failed.

**Cause.** The matchmaker took the relay's word for the session, and signed capabilities that had expired.

**Fix.** A pilot whose site's token has expired is given no work from its next request on.

**Test.** `TestAPilotWhoseSitesTokenHasExpiredGetsNoWork`.

**Cost.** Such a pilot idles until its relay is upgraded. Jobs that it took just before are run again.
