"""Programs for images_test.go. Each sets something up, is moved to another sandbox at its yield, and checks that nothing has changed."""
# These programs leave files open and keep names unused on purpose.
# ruff: noqa: SIM115, E731, F841, B905

import ctypes
import fcntl
import mmap
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

shown = sys.argv[2]  # a read-only folder, in which the test makes "gate" once the program has left
libc = ctypes.CDLL(None, use_errno=True)


def machine_code(code):
    page = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
    page.write(code)
    call = ctypes.CFUNCTYPE(ctypes.c_uint64)(ctypes.addressof(ctypes.c_char.from_buffer(page)))
    call.page = page
    return call


def counter():
    return machine_code(b"\x0f\x31\x48\xc1\xe2\x20\x48\x09\xd0\xc3")()


def raw(number, *args):
    words = (ctypes.c_long * 16)()
    libc.syscall(number, *args, words, 0, 0, 0)
    return words


def stat_field(n):
    return int(open("/proc/self/stat").read().rsplit(")")[1].split()[n - 3])


def file_date():
    with open("dated", "w") as f:
        f.write("x")
        f.flush()
        return os.fstat(f.fileno()).st_mtime


def clocks():
    readers = {f"clock {c}": lambda c=c: time.clock_gettime(c) for c in (0, 1, 4, 5, 6, 7, 11)}
    readers |= {
        "raw clock_gettime": lambda: raw(228, 0)[0],
        "raw gettimeofday": lambda: raw(96)[0],
        "raw time": lambda: raw(201)[0],
        "time": lambda: libc.time(None),
        "sysinfo": lambda: raw(99)[0],
        "times": lambda: os.times().elapsed,
        "file": file_date,
        "uptime": lambda: float(open("/proc/uptime").read().split()[0]),
        "uptime by a shell": lambda: float(
            subprocess.check_output("read up idle < /proc/uptime; echo $up", shell=True)
        ),
        "a new process": lambda: float(subprocess.check_output(["date", "+%s.%N"])),
    }
    ticks, began = counter(), time.monotonic()
    subprocess.run([sys.executable, "-c", "sum(range(5_000_000))"])
    while time.process_time() < 0.3:
        pass
    rate = (counter() - ticks) / (time.monotonic() - began)
    readers["counter"] = lambda: counter() / rate
    cpu = [
        time.process_time,
        time.thread_time,
        lambda: sum(os.times()[:2]),
        lambda: sum(os.times()[2:4]),
        lambda: stat_field(14) / 100,
        lambda: resource.getrusage(resource.RUSAGE_SELF).ru_utime,
        lambda: resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime,
        lambda: time.clock_gettime(time.pthread_getcpuclockid(threading.get_ident())),
    ]
    fixed = lambda: (stat_field(22), [row for row in open("/proc/stat") if row.startswith("btime")])
    before, used, constants = {name: read() for name, read in readers.items()}, [read() for read in cpu], fixed()
    yield
    for was, read in zip(used, cpu):
        assert read() >= was > 0, (was, read())
    assert fixed() == constants and os.stat("/").st_mtime <= time.time()
    passed = {name: read() - before[name] for name, read in readers.items()}
    assert min(passed.values()) >= 0, passed
    began = time.monotonic()
    time.sleep(0.05)
    threading.Event().wait(0.05)
    assert time.monotonic() - began >= 0.1
    os.utime("dated", ns=(0, now := time.time_ns()))
    assert os.stat("dated").st_mtime_ns == now
    print(max(passed.values()), file=open("passed", "w"))


def waits():
    took, began = {}, time.monotonic()
    pause = lambda: ctypes.byref((ctypes.c_long * 2)(3, 0))
    kinds = {
        "sleep": lambda: time.sleep(3),
        "lock": lambda: threading.Event().wait(3),
        "nanosleep": lambda: libc.nanosleep(pause(), None),
        "poll": lambda: libc.poll(None, 0, 3000),
        "select": lambda: libc.select(0, None, None, None, pause()),
        "epoll": lambda: select.epoll().poll(3),
        "futex": lambda: libc.syscall(202, ctypes.byref(ctypes.c_int(0)), 0, 0, pause()),
        "child": lambda: subprocess.run(["timeout", "3", "sleep", "99"]),
        "alarm": lambda: signal.sigwait({signal.SIGALRM}),
    }

    def wait(name):
        kinds[name]()
        took[name] = time.monotonic() - began

    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGALRM})
    signal.alarm(3)
    threads = [threading.Thread(target=wait, args=(name,)) for name in kinds]
    for t in threads:
        t.start()
    yield
    for t in threads:
        t.join()
    assert len(took) == len(kinds) and min(took.values()) >= 3, took


def files():
    os.makedirs("a/empty")
    os.symlink("nowhere", "a/link")
    out = open("a/out", "w")
    print("before", file=out, flush=True)
    os.link("a/out", "other")
    os.chmod("a/out", 0o444)
    os.remove("gone")
    os.link("sent", "a/sent")
    open("/tmp/note", "w").close()
    with open(os.environ["HOME"] + "/sparse", "wb") as f:
        f.seek(1 << 30)
        f.write(os.urandom(100_000))
    nameless = open("/dev/shm/nameless", "w+b")
    nameless.write(data := os.urandom(300_000))
    nameless.flush()
    os.remove(nameless.name)
    mapped = mmap.mmap(nameless.fileno(), 0)
    fcntl.flock(out, fcntl.LOCK_EX)
    fcntl.lockf(nameless, fcntl.LOCK_EX, 5, 10)
    twin, library = os.dup(out.fileno()), open(shown + "/library", "rb", 0)
    library.read(3)
    names = [
        "a",
        "a/empty",
        "a/link",
        "a/out",
        "other",
        "/tmp/note",
        "sent",
        library.name,
        os.environ["HOME"] + "/sparse",
    ]
    look = lambda s: (s.st_mode, s.st_dev, s.st_ino, s.st_nlink, s.st_mtime_ns, s.st_ctime_ns)
    looks = lambda: (
        [look(os.lstat(name)) for name in names] + [look(os.fstat(twin)), {e.name: e.inode() for e in os.scandir("a")}]
    )
    unnamed = os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o640)
    before = looks()
    listed = os.open("a", os.O_RDONLY)
    while libc.syscall(217, listed, ctypes.create_string_buffer(4096), 4096):
        pass
    yield
    assert libc.syscall(217, listed, ctypes.create_string_buffer(4096), 4096) == 0
    assert looks() == before, (looks(), before)
    assert (
        libc.linkat(-100, b"/proc/self/fd/%d" % unnamed, -100, b"named", 0x400) == 0
        and os.stat("named").st_mode & 0o777 == 0o640
    )
    os.write(twin, b"after\n")
    print("again", file=out, flush=True)
    assert (
        open("other").read() == "before\nafter\nagain\n" and not os.path.exists("gone") and library.read() == b"sion 1"
    )
    mapped[0:1] = b"x"
    assert os.pread(nameless.fileno(), 1 << 20, 0) == b"x" + data[1:]
    assert (
        subprocess.run(["flock", "-n", "a/out", "true"]).returncode == 1
        and "POSIX" in open(f"/proc/self/fdinfo/{nameless.fileno()}").read()
    )


def family():
    def fork(do):
        if (pid := os.fork()) == 0:
            os._exit(do() or 0)
        return pid

    shared, (r, w), (near, far), event = mmap.mmap(-1, 8192), os.pipe(), socket.socketpair(), os.eventfd(0)
    data = os.urandom(1 << 20)
    zombie, killed = fork(lambda: 7), fork(lambda: os.kill(os.getpid(), signal.SIGTERM))
    writer = fork(
        lambda: os.setsid() or os.write(w, data) != len(data)
    )  # which waits for room, and must not come back short
    waiter = fork(lambda: os.setpgid(0, 0) or (far.recv(1) and shared.write(b"seen") and 0))
    os.waitpid(fork(lambda: fork(lambda: os.eventfd_read(event) and far.send(b"orphan")) and 0), 0)
    far.send(b"unread ")
    poller, handle = select.epoll(), os.pidfd_open(waiter)
    poller.register(near, select.EPOLLIN)
    for pid in zombie, killed:
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR1})
    os.kill(os.getpid(), signal.SIGUSR1)
    os.umask(0o27)
    resource.setrlimit(resource.RLIMIT_NOFILE, (99, 199))
    own = lambda: (
        os.getpid(),
        os.getpgrp(),
        os.umask(0o27),
        resource.getrlimit(resource.RLIMIT_NOFILE),
        signal.sigpending(),
        sorted(os.listdir("/proc/self/fd")),
    )
    select.select([r], [], [])
    before = own()
    yield
    assert own() == before and poller.poll(0) == [(near.fileno(), select.EPOLLIN)] and os.getsid(writer) == writer
    os.close(w)
    near.send(b"x")
    os.eventfd_write(event, 1)
    assert near.recv(13, socket.MSG_WAITALL) == b"unread orphan" and open(r, "rb").read(len(data)) == data
    assert os.waitid(os.P_PIDFD, handle, os.WEXITED | os.WNOWAIT).si_pid == waiter
    assert [os.waitpid(pid, 0)[1] for pid in (zombie, killed, writer, waiter)] == [
        7 << 8,
        signal.SIGTERM,
        0,
        0,
    ] and shared[:4] == b"seen"


def forks():
    """Four processes that share 64 MiB have 200 MiB to do it in."""
    big, (r, w), children = mmap.mmap(-1, 64 << 20, flags=mmap.MAP_PRIVATE), os.pipe(), []
    for _ in range(64):
        big.write(b"x" * (1 << 20))
    for i in range(3):
        if (pid := os.fork()) == 0:
            big[4096 * i] = 1
            big.madvise(mmap.MADV_DONTNEED, 1 << 20, 4096)
            os.write(w, b"x")
            while not os.path.exists(shown + "/gate"):
                time.sleep(0.01)
            os._exit(not (big.find(b"\1", 0) == 4096 * i and big[1 << 20] == 0 and big[2 << 20] == big[-1] == ord("x")))
        children.append(pid)
        os.read(r, 1)
    big[2 << 20] = 2
    yield
    assert [os.waitpid(pid, 0)[1] for pid in children] == [0] * 3 and big.find(b"\1", 0) < 0


def pools():
    import multiprocessing

    all = [multiprocessing.get_context(method).Pool(2) for method in ("spawn", "forkserver", "fork")]
    manager = multiprocessing.Manager()
    kept = manager.list([1])
    results = [pool.map_async(abs, range(-3000, 0), 1) for pool in all]
    yield
    assert (
        [sum(r.get()) for r in results] == [4501500] * 3
        and [pool.apply(abs, [-1]) for pool in all] == [1] * 3
        and list(kept) == [1]
    )


def handler():
    """To read the counter with SIGSEGV blocked must not cost a program its handler."""
    signal.signal(signal.SIGSEGV, lambda *_: None)
    yield
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGSEGV})
    counter()
    assert signal.SIGSEGV in signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGSEGV})
    os.kill(os.getpid(), signal.SIGSEGV)


def over_http():
    import http.client
    import urllib.parse

    url = urllib.parse.urlparse(sys.argv[3])
    kept = http.client.HTTPConnection(url.netloc)
    get = lambda c, part: c.request("GET", url.path, headers={"Range": "bytes=" + part}) or c.getresponse().read()
    assert get(kept, "0-2") == b"012"
    yield
    assert get(kept, "3-5") == b"345" and get(http.client.HTTPConnection(url.netloc), "6-") == b"6789"


def over_root():
    import urllib.parse

    url = urllib.parse.urlparse(sys.argv[3])
    s = socket.create_connection((url.hostname, url.port))

    def ask(code, parameters=b"", data=b""):
        s.sendall(struct.pack(">HH16sI", 1, code, parameters, len(data)) + data)
        _, status, size = struct.unpack(">HHI", s.recv(8, socket.MSG_WAITALL))
        assert status == 0
        return s.recv(size, socket.MSG_WAITALL)

    s.sendall(struct.pack(">5I", 0, 0, 0, 4, 2012))
    s.recv(16, socket.MSG_WAITALL)
    ask(3007)
    handle = ask(3010, data=url.path.encode())
    yield
    assert ask(3013, handle + struct.pack(">QI", 3, 3)) == b"345" and ask(3010, data=url.path.encode()) != handle


def listings():
    os.mkdir("d")
    for i in range(3000):
        open(f"d/{i * 7 % 3000}", "w").close()
    before, under_way = os.listdir("d"), os.scandir("d")
    seen, ended = [next(under_way).name], os.scandir(".")
    next(ended)  # which has read all its names ahead
    yield
    open("later", "w").close()
    assert "later" in os.listdir() and "later" not in [e.name for e in ended]
    assert os.listdir("d") == before
    open("d/new", "w").close()
    assert [name for name in os.listdir("d") if name != "new"] == before and "new" in os.listdir("d")
    assert seen + [e.name for e in under_way] == before
    for e in os.scandir("d"):
        os.remove(e)
    os.rmdir("d")


def edges():
    poller, (r, w) = select.epoll(), os.pipe()
    poller.register(r, select.EPOLLIN | select.EPOLLET)
    os.write(w, b"x")
    assert poller.poll(0)
    sparse = [mmap.mmap(-1, 150 << 20) for _ in range(3)]  # of which the job could not hold two
    if os.fork() == 0:
        sparse[1][100 << 20] = 1
        os._exit(0)
    os.wait()
    yield
    assert not poller.poll(0) and os.write(w, b"y") and poller.poll(0) and sparse[1][100 << 20] == 1


def crashes():
    """It dies in spite of a handler, but only where it is kept."""
    yield
    if libc.prctl(25, ctypes.byref(mode := ctypes.c_int())) == 0 and mode.value == 2:  # PR_GET_TSC
        signal.signal(signal.SIGSEGV, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGSEGV})
        ctypes.string_at(0)


def cores():
    ask = lambda: (
        os.sched_getaffinity(0),
        os.uname(),
        open("/proc/sys/kernel/hostname").read(),
        subprocess.check_output("nproc", env={}),
    )
    before = ask()
    yield
    assert ask() == before


def pinned():
    os.sched_setaffinity(0, one := {max(os.sched_getaffinity(0))})
    yield
    assert os.sched_getaffinity(0) == one


def limits():
    yield
    resource.setrlimit(resource.RLIMIT_CPU, (999, 999))


def library():
    version = open(shown + "/library").read()
    yield
    assert open(shown + "/library").read() == version


def commanded():
    """Run a shell's command before the move, and again after it, where it must print the same unless the program has begun again."""
    run = lambda: subprocess.run(["sh", "-c", sys.argv[3], "sh", shown], stdout=subprocess.PIPE, check=True).stdout
    before = run()
    yield
    assert run() == before


def queued():
    os.mkfifo("queue")
    reader, writer = os.open("queue", os.O_RDONLY | os.O_NONBLOCK), os.open("queue", os.O_WRONLY)
    os.write(writer, b"items")
    os.close(reader)
    yield
    assert os.read(os.open("queue", os.O_RDONLY | os.O_NONBLOCK), 9) == b"items"


def aside():
    os.mkdir("private", 0o700)
    os.rename("sent", "private/moved")
    os.rename("gone", "sent")
    os.link("private/moved", "also")
    for i in range(9):  # which would take the inodes of files that were made anew
        open(f"{i}", "w").close()
    yield
    assert open("sent").read() == "" and os.path.samefile("also", "private/moved")
    os.remove("also")
    os.rename("sent", "gone")
    os.rename("private/moved", "sent")
    assert open("sent").read() == "as it was" and sorted(os.listdir())[9:] == ["gone", "moved.py", "private", "sent"]


def unhidden():
    yield
    open("/proc/self/schedstat" if os.path.exists("/proc/self/schedstat") else "/proc/self/sched").read()


def mapped_only(name, then):
    """Map the first of a new file's two pages, and close it."""
    libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p
    with open(name, "w+b", 0) as file:
        file.write(b"x" * 8192)
        then(file)
        return libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)


def partial():
    at = mapped_only("deleted", lambda file: os.remove(file.name))
    yield
    assert ctypes.string_at(at, 4096) == b"x" * 4096


def locked():
    mapped_only("/tmp/locked", lambda file: fcntl.flock(file, fcntl.LOCK_EX))
    is_free = lambda: subprocess.run(["flock", "-n", "/tmp/locked", "true"]).returncode == 0
    assert not is_free()
    yield
    assert not is_free()


def holds(make):
    def program():
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(make()))  # or it could be saved just before it exits
        yield

    return program


def timer(clock, nanoseconds):
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGALRM})
    libc.syscall(222, clock, None, ctypes.byref(made := ctypes.c_int()))
    libc.syscall(223, made, 0, (ctypes.c_long * 4)(0, nanoseconds, 0, nanoseconds), None)
    time.sleep(0.01)


def once():
    poller, (r, w) = select.epoll(), os.pipe()
    poller.register(w, select.EPOLLOUT | select.EPOLLONESHOT)
    return poller.poll(), poller


network, watcher, spent = holds(socket.socket), holds(libc.inotify_init), holds(once)
overrun, threadtimer = holds(lambda: timer(1, 1_000_000)), holds(lambda: timer(3, 0))
segment, reaper = holds(lambda: libc.shmget(0, 4096, 0o600)), holds(lambda: libc.prctl(36, 1, 0, 0, 0))
limited, adjusted = (
    holds(lambda: resource.setrlimit(resource.RLIMIT_CPU, (999, 999))),
    holds(lambda: libc.adjtimex(ctypes.create_string_buffer(512))),
)
reading = holds(lambda: open(shown + "/library"))
terminal, large = holds(os.openpty), holds(lambda: os.urandom(16 << 20))


def connected():
    with socket.create_server(("127.0.0.1", 0)) as server:
        ends = socket.create_connection(server.getsockname()), server.accept()
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(ends))
    yield


if __name__ == "__main__":
    print("begun", flush=True)
    for _ in globals()[sys.argv[1]]():
        print("ready", file=sys.stderr, flush=True)
        while not os.path.exists(shown + "/gate"):
            time.sleep(0.01)
    print("done")
