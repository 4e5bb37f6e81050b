# A program that took a whole interval to start saved again and again

**Found by** the developers, when the small night's replay stood still on two cores.

**How it showed.** Programs that exit to save caught SIGTERM at once, were asked to save before they had started, and left a new state with nothing done. The replay stood at 158 of 169 jobs for 270 s.

**Cause.** A start counted as work once the program caught its signal. Only a `--save-signal` program had its start timed.

**Fix.** One that exits to save is timed too, after two late answers and then after every eight saves. That run is signalled as soon as it listens, and nothing of it is kept. Its length, less the time that an ordinary run takes to answer, is the start. So a program that is only slow to write its state gets no longer interval. A start counts only if it is half an interval or more, since an error in it is work that a reclaim could cost.
Lengthening the interval after late answers was rejected: it cannot tell a slow start from a slow save, and misses a start of just one interval.

**Test.** `TestAProgramThatExitsToSaveGetsAnIntervalOfWorkAndNoMore`.

**Cost.** One more start in nine for such programs. If a start becomes quick after it was timed as slow, a reclaim can cost the difference until the next timing. A handler that writes a different state at once, while its program is still starting, shows nothing of the start and gains nothing: from outside it looks just like one that has worked.
