# A new key does not shut out a stolen backup, and a regional store can read everything

**Found by** a model's review of the manual's limits.

**How it showed.** The manual advised a rotation after the theft of a backup, and the changelog said that it does not help.

**Cause.** A backup holds the authority's key, which signs every server's certificate and opens the stores' copy of the log. All stores share one key, and copy any object for each other.

**Fix.** None has landed. One attempt at the regional store's part was built, and failed. None was built for the backup's part.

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

**What stays open.** Both parts.

**Test.** `TestARegionsStoreCannotReadTheCentresOutputs`, which is expected to fail.
