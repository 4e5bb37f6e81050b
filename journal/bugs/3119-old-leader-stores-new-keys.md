# Under a leader of 0.6, `apply` stored new keys and said that nothing had changed

**Found by** an independent model tester of upgrades.

**How it showed.** `keep_outputs` was applied halfway through an upgrade. The command said "Nothing was changed", and outputs expired once the leader was upgraded.

**Cause.** That leader keeps fields that it does not know, and neither checks nor lists them. The client guarded users' requests against it, but not an admin's.

**Fix.** The client asks whether the leader knows a call of 0.7 before it sends such a layout, and is refused if not. Any other answer lets it go on, since an admin must work while the stores are down. Newer matchmakers do not pass such a layout on either ([3120](3120-old-leader-drops-options.md)).

**Test.** `TestNewKeysOfTheLayoutGoToALeaderWithNoStoresButNotToAnOldOne`.

**Cost.** One more call for an `apply` with those keys. It can take 10 s if the stores are behind.
