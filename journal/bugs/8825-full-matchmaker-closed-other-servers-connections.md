# 8825: a matchmaker that was full of waiting users closed other servers' connections

**Found by** an independent model tester, before any release. With more `Status` calls waiting than seats, starts fell from 28 in 10 s to none, and the leader stepped down. 0.9.0 kept going.

**Cause.** The fix of [8700](8700-callers-took-every-open-file.md) gives an idle connection's seat to a newcomer, and spares callers that show a certificate. Matchmakers ask for none.
The crowd was never idle, so the connections that were closed were those of other servers, which then queued behind it.

**Fix.** A server that asks for no certificates closes no connection to make room. It still keeps an eighth of its open files for its own work.
Marking a seat by the token seen on it was not tried: every handler of a matchmaker would have to do so.

**Test.** `TestAFullMatchmakerClosesNoConnectionBetweenItsCalls`.

**Cost.** An idle user keeps a matchmaker's seat for five minutes, as in 0.9.0. A server that connects anew to a full matchmaker waits behind the crowd, as it did then, but the matchmaker is full an eighth sooner.
