# The supervisor connects for its programs

## The problem

Jobs share the machine's network, so on a cloud they could read its credentials (609). The `ec2` back end added a routing rule as root, which no other pilot had.

## Options

| | Verdict |
|---|---|
| A routing rule | Needs root. |
| A network namespace, with a stack in user space | Needs `/dev/net/tun`, which the test machine refuses to ordinary accounts, and would copy every streamed byte. |
| Landlock | Knows only ports, and the service's is 80. |
| A locked filter on each new socket, which drops the service's replies | The first choice, since the kernel would do all the work. Linux 7.3 refuses `SO_ATTACH_FILTER` on a TCP socket to an ordinary account. |
| Check the address, and let the call go on | Another thread can change the address, or put another socket at that number, after the check. |
| **Copy the address, borrow the socket, and connect it** | Chosen. It needs Linux 5.6. |

## What it takes to hold

- No call is ever let through, not even for a local socket, since that could be swapped too. So the supervisor looks such a path up from the thread's root, and connects as the job's account. The peer sees process 1.
- A signal ends the thread's wait, and the kernel repeats the call. The first attempt's result is kept for it, or a good connection would give `EISCONN`.
  At first it was kept only until the kernel had taken the answer. But the kernel takes one that comes just after the signal, and drops it. One job of a replay's 3,485 lost a try that way.
  A thread that repeats its last `connect` now gets the earlier answer in place of `EISCONN` or `EALREADY`. A send of an i386 program could still be made twice.
- TCP Fast Open connects as it sends, so that flag is refused. On i386 the flag lies in memory, so there the supervisor sends too, but not control messages.
- io_uring can connect. Where the kernel can restrict it for a process, it loses `connect` and the sends. Elsewhere it is refused whole, as in most containers, and programs fall back.
- Port 53 stays open, since Google and Azure serve DNS at those addresses.

A signal whose handler does not restart calls can still give `EINTR` to a non-blocking `connect`, in the moment before the supervisor has taken it. A blocking one may then not have begun, though Python takes it to be under way and gets `ENOTCONN`.
Under a timer of 1 kHz on a busy machine, an independent model tester saw that in 2% to 7% of 1,500 calls of each kind (2290). The kernel's wait cannot be made deaf before the supervisor has the call, but the tracer can [have it repeated](bugs/2290-signal-ended-a-connect.md). The fence's cost a connection was not measured.

The same tester found that only `/proc/self/fd/N/` led to a local socket. `/dev/fd`, `cwd`, the process's own number and a socket's own `O_PATH` file now do too.

Every test uses mocks on loopback. The list of real addresses is only compared, and nothing has run on a cloud.

## The exact rules in release 0.7

An isolated job cannot connect to the metadata services of AWS, Google, Azure, OpenStack, Oracle or Alibaba, except for DNS, nor to a `--cloud-address`. It gets "Permission denied".
`tess-sandbox` makes each of a job's connections for it, which needs Linux 5.6. On an older kernel the pilot warns, or with `--cloud` exits 1. This has been tested only against mocks.

| Flag | Effect |
|---|---|
| `--bar 192.0.2.7` or `--bar 192.0.2.7:8080` | Bars that address too. A pilot that cannot do so exits 1. |
| `--lend-metadata` | Lets jobs reach the metadata service, and so the machine's credentials. |

TCP Fast Open is off for such jobs. io_uring cannot connect or send, and before Linux 7.0 is not available.
