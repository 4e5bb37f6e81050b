# 4028: Ctrl-C did not cancel law's jobs

**Found by** an independent model tester of the clients.

**How it showed.** law ended, and its task ran on.

**Cause.** The terminal signals the whole process group, and so also the batch's `tess wait`, whose error ended the batch.

**Fix.** A batch's commands run in a process group of their own.

**Test.** `test_an_interrupt_of_the_session_does_not_reach_a_batchs_commands`.

**Cost.** None.
