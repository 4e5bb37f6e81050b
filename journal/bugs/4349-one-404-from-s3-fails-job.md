# 4349: one wrong 404 from S3 failed a job

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A mock answered one read of a listed object with 404.

**Cause.** Any bucket that was not empty counted as proof of absence.

**Fix.** The bucket must also leave that key out of a listing. A listing that is cut short with no token on a later page is refused too; it began again.

**Test.** `TestAnObjectThatIsListedIsNotMissing`.

**Cost.** One request for each missing name.
