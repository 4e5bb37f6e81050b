# Waits that an ignored signal interrupts

## The problem

The kernel wakes a traced thread for every signal. The tracer [mended call after call](bugs/2291-ignored-signal-ended-a-wait.md), and left the rest to fail: under a signal every 10 ms, `io_uring_enter` and both of a 32-bit program's timed calls gave `EINTR`, and a sender's timeout of 150 ms had not passed after 60 s.

## The rule

No program sees `EINTR` from a signal that it ignores. If the tracer knows how a call is given its time, the call goes on for what is left. That now covers sends, the rest of a large send, `recvmmsg` and `io_uring_enter`.
For every other call there is one way, which needs no knowledge of it:

| Option for the other calls | Result |
|---|---|
| Refuse to trace 32-bit programs and arm64, as a model reviewer proposed | Every such job fails, or runs with no guard, for a fault that few ever meet. |
| Void the run when it happens | A sound program that repeats on `EINTR` fails whenever a child ends during a wait. |
| Make the call again as it was | Its time starts anew at each signal, so it may never end. |
| **Make it again, with the ignored signals blocked until it returns** | Its time starts anew once. A late timeout can happen on any machine. |

That also deleted the list of calls which must not be made again. A call that brings its own mask, such as `epoll_pwait` with one in a 32-bit program, lifts the block, so its timeout can still be put off. It is never cut short.

On arm64 the kernel has forgotten the call by the time of the signal, so only calls that are watched to their end can be made again. Those are now all the timed waits above and any wait for a ring.
If another has given `EINTR`, the run is void and says why. That code has been compiled for arm64 and not run there.

**Cost.** A small `send` that may wait now stops at the tracer once, since the time at which it began must be known. A send and a receive that does not wait took 9.6 to 10.0 µs traced, and 1.5 to 2.0 untraced (three runs of 50,000 on a real grid).
My first build could trace nothing: the launcher itself sends a byte before there is a tracer.

## Untraced sends of i386 programs

The fence sends for those, and a signal can have the kernel ask twice ([3223](bugs/3223-old-stamps-and-repeated-sends.md)). Only a tracer can tell that from a program that sends the same bytes again.
To refuse all untraced 32-bit programs, or all their sends, would fail any that looks up a name. To refuse only a send that equals the one before would miss a repeat after a handler which sends something else.
So the fence keeps a hash of each send of an untraced run, refuses one that its thread has made before, and voids the run with the cause. Programs of 64 bits pay nothing.

**Tests.** `TestASendersTimeoutOutlastsIgnoredSignalsAndEndsAtAHandledOne`, `TestATimedWaitForARingOutlastsIgnoredSignals`, `TestA32BitProgramsWaitsOutlastIgnoredSignals` and `TestAnUntracedI386ProgramIsRefusedOnlyASendThatMayBeARepeat`. All four fail on 0.8.0.
