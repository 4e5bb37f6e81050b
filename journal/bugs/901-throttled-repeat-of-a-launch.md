# 901: a lost launch was taken for a throttled one

**Found by** an independent model tester of factories and gateways.

**How it showed.** EC2 launched a batch, the reply was lost, and the SDK's repeats were throttled. The site ran 40 cores under a limit of 20.

**Cause.** Only the last try's error was looked at.

**Fix.** A launch did nothing only if every try was throttled. Otherwise its pilots count until the listing can no longer lag.

**Test.** `backend.TestALaunchWhoseReplyWasLostIsInDoubtThoughItsRepeatsAreThrottled`.

**Cost.** Such a launch holds its room for up to seven minutes.
