# Draining one host paused a site's factory for two hours

**Found by** an independent model tester of the fix of 7206.

**How it showed** A factory's last two pilots had run on one host. That host was drained, and its next pilot would have gone to another. The factory started none, and a job still waited after 60 cycles. Release 0.9.0 ran it in two.

**Cause** The pause of 256 cycles went by where pilots had landed before the drain.

**Fix** It pauses only once a pilot has come to a host that was drained already.

**Test** `TestAFactoryDoesNotPauseForPilotsThatCameBeforeTheDrain`.

**Cost** A factory whose only host is drained spends one more round of pilots. A new leader takes the pilots that it first hears as new, so it may still pause for those that are finishing on a drained host.
