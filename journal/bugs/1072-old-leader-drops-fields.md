# A leader of 0.4 dropped what it did not know

**Found by** an independent model tester of the operator's tools.

**How it showed.** `token issue --only-user` gave an unlimited token, and `--skip-failed` was ignored.

**Cause.** All the gates were in the newer leader.

**Fix.** Before a request with any field of 0.5, the client makes a call that a grid answers only once no matchmaker is of 0.4. Until then it waits, and exits 75.

**Test.** `TestALeaderOfRelease04GetsNothingThatItWouldIgnore`.

**Cost.** One more call for a client that uses those fields. Programs that call the API by themselves lack the check.
