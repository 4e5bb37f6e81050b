# A leader that was low on disk never handed over to a 0.5.0 member

**Found by** an independent model tester of the fixes; the fix of 1402 caused it.

**How it showed.** The one upgraded matchmaker led with 7% free. Every submission was refused, though both others had room.

**Cause.** `matchmaker/evidence.go` counted no stores for a member that did not say how many it reached, and `reach.go` took that for being cut off.

**Fix.** A member that answers without a count is untold. It falls short of nobody, and is no reason to hand over for want of stores.

**Test.** `TestAMemberThatCannotCountStoresIsNotTakenToReachNone`.

**Cost.** The lead may go to an old member that is cut off from stores, as in 0.5.0.
