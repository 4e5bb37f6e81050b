# Retire trusts unsaved key

**Found by** an independent model tester of the operators' tools. **Open.** This is its report.

- **Rank:** 3
- **Kind:** PROMISE
- **Trigger:** A cache's disk is full during `key rotate` and `key retire`. It gets room again, and is restarted before the directory next changes. By reading, any role's is alike.
- **Seen:** `retire` and the check pass. After the restart the cache runs, and is refused for good: "the token is missing or not valid here".
- **Cause** (by reading): internal/platform/node/identity.go, `keep`: a failed save is not tried again, and `poll` reports the key that is only in memory.
- **Runs** (5851f63e): 3 of 3. The control passed.
- **Script:** `4055-retire-trusts-unsaved-key.py`
