# 7006: after a move, an only copy of many files was called lost

**Found by** an independent model tester of the stores.

**How it showed.** An output of 1,200 files lay whole at a destination's former `url`, which took 25 ms for a request. `get` and `admin verify` said that it had been changed or removed.

**Cause.** A store chose one `url` for a whole output by asking for every file within one lease, and took a timeout for "no".

**Fix.** Each file is read from whichever `url` has it, starting with the one that gave the last. So an output that is whole at none can be read too, and one with wrong bytes at one `url` is read from another.

The tester's case then showed a second fault. To find an output's list of files, a delivery read up to eight times its length, and so all 1,200 files, without telling of progress. It was given up each time. It now reads only the list.

**Tests.** `courier.TestEachFileIsReadFromWhicheverURLHasIt` and `TestAnOutputsListIsReadWithoutItsFiles`.

**Cost.** None before a move, and less than before after one. The verdict "changed or removed" is still that of the present `url`, [since a former one may have been retired](../custody.md).
