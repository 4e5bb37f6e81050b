# A new key does not shut out a stolen backup, and a regional store can read everything

**Found by** a model's review of the manual's limits.

**How it showed.** The manual advised a rotation after the theft of a backup, and the changelog said that it does not help.

**Cause.** A backup holds the authority's key, which signs every server's certificate and opens the stores' copy of the log. All stores share one key, and copy any object for each other.

**Fix.** None has landed. One attempt at the regional store's part was built, and failed. None was built for the backup's part, for the reason at the end.

The attempt is [a patch](../countersigned-capabilities.patch). Matchmakers add an Ed25519 signature to each capability for the stores, which hold only the public key.
With it a central store refuses a capability that a regional one has made, and the patch's `TestARegionsStoreCannotMakeACapability` passes. But its second test fails:

```
--- FAIL: TestARegionsStoreCannotReadAsACacheOrActAsAMatchmaker
    it has read a central output as a cache
    a central store takes it for a matchmaker
```

A store holds the caches' key too, and a cache may read any file whose name and size it knows. The patch would therefore make the listed test pass with the hole still open, and was left out.
By reading, it also refuses the capabilities of a leader of 0.7.0, and those that a store makes to deliver from a peer. On a busy machine a signature took 26 µs and its check 52 µs, against 1 µs each now.
A whole fix needs servers' own tokens signed in the same way, and the leader's word on which objects a store may copy or vouch for.

These designs were only worked through against the code.

- Seal the log with the newest master key. Then a backup from before the rotation restores nothing later, which loses confirmed work for an operator who has no newer one. The thief and that operator hold the same bytes, so no check can tell them apart. The thief could also still pose as a matchmaker, and collect new tokens.
- Change the authority. That is the real fix, but every `client.yaml` and join token pins it, so it needs a period with two authorities and a new step for every user.
- Give each region's stores a key of their own. A capability would need a signature for each key, since a reader may be sent to any store. Stores would still give each other any object, which repair and draining rely on, so each would also need the leader's word on who may hold what.

The manual now says which thefts a rotation answers, and that the others need a new grid.

**Why no rotation can shut out a backup.** A backup holds the keys of its day and the authority's key. Retiring ends the first. The second gives two powers, and each is enough to take the grid.

1. It reads the stores' log, which has every later key. That is how a restore works. We promise that any backup will do, however old, even after a retirement and with the admin's own credential lost. That admin has the file and a way to the stores' ports. The thief has the same bytes, and sends the same calls. So a store that refuses the thief refuses that admin, whose confirmed work is then lost.
2. It signs certificates. Every `client.yaml` and join token trusts the authority and nothing else, and a user's file hears of no rotation. Such a client cannot tell a matchmaker from the thief, and sends either its token, which is of the newest key.

Giving up the promise would end only the first. The second ends only when every such file names another authority, which is what starting a new grid does. A backup without the authority's key could restore nothing that those files trust. One that is sealed with a passphrase makes the theft harder, but changes nothing once both are stolen.

**What stays open.** Both parts.

**Test.** `TestARegionsStoreCannotReadTheCentresOutputs` and `TestABackupFromBeforeAKeyWasRetiredDoesNotGiveTheNextKey` are expected to fail.

**Since 0.9.** Both tests have become real ones, by [signatures and a gate for backups](../granted-rights.md). That entry says what is left.
