# The jobs that a removed relay started run again

**Open.** The record does not say who found it.

**How it shows.** Jobs that a relay started with no leader run to their end after its removal, and then run again. They lose no try.

**Cause.** Their capabilities [end with the relay's token](3406-revoked-site-reads-through-a-handout.md), so no store takes their outputs.

**Fix.** Capabilities that end only with the site's token were tried, and the test of this bug then passed. They were not kept. A stolen relay is shut out by that same removal, and its tickets would then go on reading and writing under any site's name that it made up.
The leader could send new capabilities to an attempt that it has adopted, but a running attempt cannot yet change its own.

**Test.** `TestAHandoutOutlastsItsRelaysToken`, expected to fail.
