# Admin revokes own token

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** The admin revokes their own token, which after the install page's steps is the only admin's token that `token list` shows.
- **Seen:** It exits 0, and every later command is refused. By reading, the way back is `restore --save` into a spare folder, which no page suggests for this.
- **Cause** (by reading): internal/control/registry/bans.go, `Revoke`: the case `TokenId` lacks the `Refuses(caller)` test that `ban` has.
- **Runs** (5851f63e): 3 of 3. The control passed.
- **Script:** `4052-admin-revokes-own-token.py`
