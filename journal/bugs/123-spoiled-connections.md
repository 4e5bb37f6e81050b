# After a store's stall, pilots could never store again

**Found by** an independent model tester of half-dead nodes.

**How it showed.** A disk stalled for 28 s and recovered. Later jobs stayed "storing its output" until their pilots' connections were reset.

**Cause.** A heartbeat that gave up set a read deadline in the past. Go's HTTP/1 server then cancels the connection's context, and the connection was kept, so every later request on it began cancelled. A lane with no request did the same.

**Fix.** Both answer with `Connection: close`.

**Test.** `TestARequestThatWasGivenUpSpoilsNoLaterOne`.

**Cost.** One new connection after each such request.
