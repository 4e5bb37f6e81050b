# 2163: a table that is loaded at first use was refused

**Found by** an independent model tester of `tess.map`.

**How it showed.** The job failed after a try at home, if the flag also guarded `gROOT.cd()`, `SetOwnership` or a logger's message.

**Cause.** The fix of 2062 took the first two for settings, and the third for other work.

**Fix.** They are neither. Nor are the calls that only print, draw, read or write, such as `Print`, `Get` and `Close`.

**Still open.** Any other call of ROOT's whose answer is dropped still counts as a setting, since the source does not show what it does.

**Test.** `test_a_table_or_a_message_under_a_flag_is_accepted`, and `test_a_table_is_accepted_beside_any_idle_call`, of which one case is expected to fail. Its earlier form failed for a slip of its own.

**Cost.** None.
