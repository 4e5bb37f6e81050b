# 6602, 6603 and 4953: deliveries stayed done after their destination had moved

**Found by** independent model testers of the operator's manual and of the stores.

**How they showed.**

- 6602: a task was delivered between the operator's copy and `apply`. `verify` passed, the old storage was retired, and the task then expired from the stores.
- 6603: a new disk took the old path. `verify` read nothing, and said that the outputs were whole.
- 4953: after a short copy, nothing said that `verify` was needed, and the check passed until an only copy was lost.

**Cause.** All three trusted an old verdict. Status, `rm` and expiry took any closed delivery for done, wherever it had been done. `verify` took only those that drop their copies, and any earlier reading at the same `url` for its own.

**Fix.** [A delivery counts only where it was done](../moves.md). The leader opens again each one that a move has left behind, and `verify` reads everything unless a reading is under way.

**Tests.** `e2e.TestADeliveryCountsOnlyWhereItWasDone`, `TestNoTaskExpiresBeforeItHasFollowedAMove`, `TestOnlyCopiesFollowAMoveUnaskedAndTheCheckFailsUntilThen` and `TestVerifyReadsAllThoughTheURLIsTheSame`.

**Cost.** A move reads back all that the grid's remaining tasks have delivered there, and so does each `verify`. Files that a user has deleted there are delivered again, unless the delivery was given up.
