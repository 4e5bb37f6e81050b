# Confining jobs with the fence that was there

## The problem

Jobs shared the machine's network, `--bar` took no range and let UDP pass, and a job of one core used 1.92.

## The network

| Option | Verdict |
|---|---|
| A network namespace for `grid-only` | My first choice: it closes UDP, listeners and abstract sockets at once. But a stream's session is opened before its sandbox and outlives it, and the rule that judges an abandoned read asks the pilot's own namespace about the far socket. It would not have served `--bar` either. Not built. |
| Have [the fence](metadata-fence.md) make every `sendmsg` | A filter cannot see that call's address, or what kind of socket it is on. The fence would have had to pass descriptors between processes, and never repeat a send. Not built. |
| **No socket that can reach an address without `connect`** | Chosen. It is a filter, so there is no race. The price is UDP, and sockets of programs that use `socketcall`. |

Names then need DNS over TCP, which `RES_OPTIONS=use-vc` gives with glibc. Only the name servers of `resolv.conf` stay open inside a barred range, and with `grid-only` none does.

A job must reach its streams and its own processes, on the loopback where the machine's services are. A list of open ports would have to follow sessions that begin while a program stays up.
Instead those listeners carry a type of service that is reserved for local use, and the fence asks `sock_diag` about the listener that a connection would reach. So confined jobs on one machine can reach each other.
I first meant the mark to be "bound to the device `lo`", but resolvers bind so too.

Address 0.0.0.0 means the socket's own address, which a job can choose with `bind`. The fence has its own copy of the address, so it writes loopback there. Mapped and NAT64 addresses count as their IPv4 ones.
A job that fails for want of the network uses a try, and nothing steers it to an open site.

## Cores

Control groups' quotas need delegation, which most batch systems do not give. Affinity needs nothing, but a job can undo it, so a filter answers `sched_setaffinity` with success and does nothing.
I first pinned the supervisor's thread and let programs inherit that. The test's second program kept the first's processors, since traced programs come from a thread that is made once. The child now pins itself.
Pilots on one machine tell each other their processors by abstract sockets. A processor is whatever the kernel numbers, so two jobs may share a physical core.

The job of one core that used 1.89 without the flag uses 1.00 with it. The cost of the filters and of the question to `sock_diag` was not measured.

Under a timer of 1 kHz, the fence's `listen` gave Python an `EINTR`, as its `connect` once had. The tracer now has that repeated too, on amd64.
Tried by hand under these flags, with a mock name server in a namespace of its own: names, Dask, `multiprocessing`, ROOT over `root://`, a pilot without root, and an `--auto-save` job that kept its open stream through a downtime. Images were not.

All three are off by default. Pinning wastes idle processors, and refuses machines that lend more slots than they have processors.

## A single address does not confine

At first any `--bar` took UDP away. A model that tested it as a site's admin pointed out that 0.8's manual has `--bar ADDRESS` keep jobs from one address, and lets them reach all else.
An upgrade would have failed sound jobs there, such as any that looks up a name without glibc, and would have stopped pilots on Linux 5.6 or without `tcp_diag`.
So an address alone means what it did, and only a range or `grid-only` confines. The price is that a datagram still reaches a barred address, unless it is written with `/32`.
