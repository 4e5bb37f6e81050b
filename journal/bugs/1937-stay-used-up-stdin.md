# 1937: under `tess.stay`, only the first step got standard input

**Found by** an independent model tester of the clients.

**How it showed.** With `<card.txt`, four steps committed 25 0 0 0.

**Cause.** The forked steps shared one offset.

**Fix.** A file is wound back before each step. After a pipe the program starts anew.

**Test.** `test_every_step_reads_all_of_standard_input`.

**Cost.** None.
