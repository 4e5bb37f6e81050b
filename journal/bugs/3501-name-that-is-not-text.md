# One name that was not UTF-8 cut off every pilot

**Found by** an independent model tester of the caches.

**How it showed.** A streamed ROOT file had a branch named in Latin-1. Its pilot sent no more requests, the job moved on, and three of three pilots were lost.

**Cause.** The name was learnt as a column and put in a protobuf string, which must be UTF-8. Every later request carried it, and none could be encoded. Short reasons, servers' problems and caches' reports were not checked either.

**Fix.** Text is made valid where it enters: a learnt name becomes a pattern that still matches it, and the ROOT readers' errors and all clipped words are cleaned. As a net under that, the four messages that are repeated until they arrive (a pilot's request, a server's status, a cache's report and a factory's offer) go through `api.Sendable`, which mends a copy if the message cannot be encoded.
Setting the report aside was rejected in favour of mending it, since the job is sound and should commit.

**Test.** `FuzzReaders`, `TestAColumnWhoseNameIsNotUTF8IsLearntAsAPattern`, `TestAStrayByteFromOneJobKeepsNoOtherJobsReportBack`, `TestAStrayByteKeepsNoMessageFromBeingSent`.

**Cost.** Those messages are encoded twice by their senders, which is not measured.
