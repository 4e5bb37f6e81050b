# Capabilities outlived their holder's right

**Found by** an independent model tester of the guards.

**How it showed.** A banned user read a colleague's later output and uploaded, with capabilities that she had asked for before. A revoked site's job went on reading through the caches.

**Cause.** A capability named neither a token nor a user, so no revocation or ban matched it.

**Fix.** `Keyring.For` signs every capability that leaves a matchmaker with the id, user and end of the token behind it: the caller's, or the site's for an attempt. A transfer that has begun may finish. A banned user's tasks run until they are cancelled.

**Test.** `TestACapabilityEndsWithItsHoldersRight`, `TestWhatAUserWasGivenEndsWithHerRight`, `TestAnAttemptsCapabilitiesAreItsSites`.

**Cost.** About 30 bytes in each capability; speed not measured. Servers of 0.5.0 heed the id and the end, but not the ban. What 0.5.0 signed lasts until its key is retired.
