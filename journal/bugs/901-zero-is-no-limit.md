# 901: a limit of 0 was no limit

**Found by** an independent model tester of factories and gateways.

**How it showed.** `max_pilots: 0`, `max_pending: 0` and a budget of 0 each started all the pilots that the other limits allowed.

**Cause.** Zero stood for a key that was left out.

**Fix.** The two are told apart. A limit of 0 starts nothing, and `tess grid` shows why.

**Test.** `factory.TestALimitOfZeroStartsNothing`.

**Cost.** A file that wrote 0 for no limit must leave the key out.
