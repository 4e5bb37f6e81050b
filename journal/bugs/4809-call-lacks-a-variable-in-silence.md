# 4809: an Executor's call lacked a variable in silence

**Found by** an independent model tester of the clients.

**How it showed.** With `CUT=30` in the shell, `os.environ.get("CUT", 25)` cut at 25.

**Cause.** The new processes of the check had the session's variables. They agreed with it, which was taken for a difference between machines.

**Fix.** They lack those that the sent code names and the job does not get. Dropping all others too was rejected, since libraries need some to start.

**Test.** `test_a_call_does_not_lack_a_variable_in_silence`.

**Cost.** None.
