# 901: an instance that was listed once and then left out was replaced

**Found by** an independent model tester of factories and gateways.

**How it showed.** With listings that came and went, 42 cores ran under a limit of 20.

**Cause.** The allowance for a lagging list ended at the first sight.

**Fix.** It lasts for the whole lag, unless the pilot has joined and left.

**Test.** `factory.TestAPilotThatWasListedOnceKeepsItsPlaceWhileTheListMayLag`.

**Cost.** A pilot that dies before it joins is noticed up to one lag later: five minutes on EC2.
