# Raft's panics in HTTP handlers were swallowed

**Found by** an independent model reviewer of the control plane, by reading.

**How it showed.** Not seen in a run. The HTTP server recovers a handler's panic and logs it at debug level, so a member would go on with a half-changed core.

**Cause.** Peers' messages and users' proposals step Raft in the handler's goroutine.

**Fix.** A panic in the core stops the member, which logs the stack and starts again. Every server logs its handlers' panics as errors.

**Test.** `TestAPanicInTheCoreStopsTheMember`, `TestAHandlersPanicIsLoggedAsAnError`.

**Cost.** None.
