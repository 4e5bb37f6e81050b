# An upload passed a group's quota that had just been set

**Found by** an independent model tester of the operators' tools.

**How it showed.** A `software add` of 10 MB, just after `apply`, passed a new quota of 5 MB.

**Cause.** Quotas reach the queue by a chore, once a second. A submission passed them on first, and an upload did not.

**Fix.** An upload does too.

**Test.** `TestAGroupsQuotaHoldsAsSoonAsItIsSet`.

**Cost.** One read for each upload.
