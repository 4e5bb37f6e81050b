# Up fails after key retire

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** The three commands of users.md that rotate and retire the key, on a grid of `tess up`; then `down` and `up`. Or revoking the site's token.
- **Seen:** `tess up` stops the whole grid and exits 1 with "the token is missing or not valid here", naming no file. With a revoked site token it also stops the grid, so no new token can be issued.
- **Cause** (by reading): internal/localgrid/up.go:233 (`reshape`) uses the folder's client.yaml, which `dropRetiredTokens` does not renew. That also overlooks revoked tokens.
- **Runs** (5851f63e): 3 of 3, and once for the revocation with an earlier script. The control passed.
- **Script:** `4047-up-fails-after-key-retire.py`
