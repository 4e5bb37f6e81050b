# A server's last lines could be missing from its log

**Found by** an independent model tester of the fix of [4620](4620-blocked-log-stops-grid.md), by reading.

**How it showed.** In a test, a line that was logged while another was being written had not been written when the call returned. A server that then exits or starts again loses it, and it is often the reason.

**Cause.** Only the caller that found the log idle waited for it.

**Fix.** Every caller waits for its line, until the write under way has lasted for a tenth of a second.

**Test.** `TestALineIsWrittenOnReturnThoughAnotherWasUnderWay`.

**Cost.** A line may wait for the write before it.
