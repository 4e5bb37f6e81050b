# A pilot outlived the retirement of its token's key

**Found by** an independent model tester of the operators' tools.

**How it showed.** A pilot that was connected during `key rotate` was given private tasks for ever after `key retire`.

**Cause.** A relay signs any good session anew with the newest key, and a session did not record the key of its site's token.

**Fix.** Verifying a token notes its key in the claims, and what is made from it keeps that number. It can never be later than the key that signed it, so a stolen key cannot claim a newer one. Every server refuses claims whose key is retired. An unforced retirement now also waits for the jobs on pilots with old tokens, and names their sites. We rejected giving such pilots no new jobs from the rotation on, since both keys are promised to work until the retirement.

**Test.** `TestAPilotOfARetiredKeyGetsNoNewJob`. The two tests of rotation under load had relied on the bug, and now restart their pilots with a new token, as the manual says.

**Cost.** One new claim. Pilots that were not given a new token exit at the retirement.
