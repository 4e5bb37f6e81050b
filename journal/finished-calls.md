# The tracer finishes the calls that it cuts short

A traced thread is woken by signals that it ignores, so a write to a full pipe comes back short. The [tracer](tracing.md#what-is-left) watched whether the program wrote the rest, by its address.
Python copies a small rest elsewhere, so sound programs were started again untraced, and so were their task's later jobs.

Comparing the bytes would pass a program that drops a rest and goes on with the same bytes. So the cause was removed instead: the tracer puts the thread back before the call, with the
rest for arguments, and at the end gives it the sum and its old registers. A signal with a handler ends that with the count so far, as it would untraced. Even `python3 -u`, which drops a rest, now needs no second start.

That is done for `write` to a pipe or a socket that blocks, `getrandom`, and reads of `/dev/urandom` and `/dev/zero`. Of eight test programs under a signal every millisecond, up to six were started again before, and none now.

Left as they were: calls with several buffers, `send` and `recv`, named pipes, files (a second try could raise `SIGXFSZ`), 32-bit programs, and arm64, for want of a machine to try it on.
Three older tests expected a second start after `write` or a random read. They now expect the whole count, or use `writev`.
