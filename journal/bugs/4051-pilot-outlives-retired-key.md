# Pilot outlives retired key

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 2
- **Kind:** SECURITY
- **Trigger:** A pilot is connected during `key rotate`. The admin then runs `key retire --force`, the manual's remedy for a stolen server.
- **Seen:** `token list` calls the site's token retired. Five leases later its pilot is still given another user's new `--private` task, reads the sent file, and commits. By the code this never ends. Revoking the token stops it, but a token or session made with a stolen key has an id that nobody knows.
- **Cause** (by reading): internal/control/relay/relay.go:161-164 signs any good session anew with the newest key, and a session does not record the key of the token that it came from. Fix to try: carry that key's id in the session, and give no new job once it is retired.
- **Runs** (5851f63e): 3 of 3. The control, which also revokes the token, passed twice.
- **Script:** `4051-pilot-outlives-retired-key.py`
