//go:build amd64

package autosave

import (
	"hash/maphash"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// loaded is an image that is being resumed.
type loaded struct {
	*Keeper
	image
	store store
	shelf uint64 // the first descriptor of that
}

// Load checks that an image can be resumed here, and fills the program's folders. It returns a program for the tracer to start, and to hand to Resume.
func (k *Keeper) Load(dir *os.File) (program string, err error) {
	defer catch(&err)
	l := &loaded{Keeper: k}
	defer func() {
		if k.loaded == nil {
			l.store.close()
		}
	}()
	if l.read(dir); l.Class != Class() {
		decline("this machine has another processor or kernel")
	}
	// The dates that this machine gives files must come after all that the program has seen.
	const patience = 5 * time.Second
	behind := time.Until(time.Unix(0, l.Clocks.Clocks[unix.CLOCK_REALTIME]).Add(2 * tick))
	if behind > patience {
		decline("this machine's clock is %v behind the program's", behind.Round(time.Second))
	}
	time.Sleep(behind)
	l.store.open(dir, os.O_RDONLY)
	l.store.sums = l.Sums
	l.checkNames()
	k.asProgram(func() {
		l.makeFolders()
		l.checkOutside()
	})
	l.freeIDs()
	k.loaded = l
	return l.Processes[0].Program, nil
}

// freeIDs has Go make spare threads now, and end any of its threads that has an id of the program's. Go may still make one just as
// an id is being handed out, which is ErrBusy.
func (l *loaded) freeIDs() {
	const spare = 8
	wanted := map[int]bool{}
	for _, p := range l.Processes {
		wanted[p.ID] = true
		for _, t := range p.Threads {
			wanted[t.ID] = true
		}
	}
	setLastID(spareIDs)
	var all sync.WaitGroup
	count := max(len(numbered("/proc/self/task")), spare)
	all.Add(count)
	for range count {
		go func() {
			if runtime.LockOSThread(); !wanted[unix.Gettid()] {
				defer runtime.UnlockOSThread()
			}
			all.Done()
			all.Wait()
		}()
	}
	all.Wait()
}

// Resume makes the image's processes out of the one that has been started. After an error none of them must run.
func (k *Keeper) Resume(f *trace.Frozen) (err error) {
	defer catch(&err)
	l := k.loaded
	defer l.store.close()
	k.loaded = nil
	setLastID(spareIDs)
	first := l.Processes[0]
	if f.First() != first.ID {
		check(ErrBusy)
	}
	setMask(first.ID, none)
	first.puppet = l.blank(puppet{id: first.ID, await: f.Await})
	l.fillShelf(first.puppet)
	l.makeFamily()
	for _, p := range l.living() {
		l.rebuild(p)
	}
	k.asProgram(l.finishFolders)
	for _, p := range l.living() {
		l.dropEdges(p)
		q := p.puppet
		for _, t := range p.Threads {
			q.id = t.ID
			l.pin(q, t.Pin)
			k.threads[t.ID], k.started[t.ID] = t.Spent.since(q.usage(unix.RUSAGE_THREAD)), t.Started
		}
		k.spent[p.ID] = &spent{Own: p.Spent.Own.since(q.usage(unix.RUSAGE_SELF)), Children: p.Spent.Children}
		k.change(p.ID, func(t *traits) { *t = p.Traits })
	}
	k.clocks.Generation, k.booted, k.disguises.seed = l.Generation, l.Booted, new(maphash.MakeSeed())
	k.first = new(l.Host)
	k.clocks.set(l.Clocks)
	for _, p := range l.living() {
		p.letGo(&k.clocks)
		for _, t := range p.Threads {
			f.Adopt(t.ID, t.Notes)
		}
	}
	setLastID(l.LastID)
	return nil
}

// since returns what to add to the kernel's counts, which have reached now by the keeper's doing. It makes up for their rounding.
func (u usage) since(now usage) usage {
	u = u.plus(-1, now)
	u[userTime] += 2
	return u
}

// blank gives a process that has just had its exec a gadget and a pad that are out of the way.
func (l *loaded) blank(q puppet) puppet {
	q.gadget = l.clocks.writeVDSO(q.id) + gadgetAt
	at := freePlace(areasOf(q.id), l.Processes)
	const fixed = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
	q.call(unix.SYS_MMAP, at, page, unix.PROT_READ|unix.PROT_EXEC, fixed, none)
	q.call(unix.SYS_MMAP, at+page, padSize, unix.PROT_READ|unix.PROT_WRITE, fixed, none)
	force(q.id, at, []byte("\x0f\x05"))
	q.gadget, q.pad = at, at+page
	return q
}

// makeFamily forks every process once its parent has its memory, puts it in its group, and ends those that had ended.
func (l *loaded) makeFamily() {
	first := l.Processes[0]
	l.giveMemory(first)
	puppets := map[int]puppet{first.ID: first.puppet}
	for _, p := range l.Processes[1:] {
		if parent, has := puppets[p.Parent]; has {
			p.puppet = parent.clone(uint64(unix.SIGCHLD), p.ID)
		} else {
			p.puppet = first.puppet.clone(uint64(unix.SIGCHLD)|unix.CLONE_PARENT, p.ID)
		}
		if !p.Ended {
			l.giveMemory(p)
		}
		if puppets[p.ID] = p.puppet; p.Session == p.ID {
			p.puppet.call(unix.SYS_SETSID)
		} else if p.Group == p.ID {
			p.puppet.call(unix.SYS_SETPGID)
		}
	}
	for _, p := range l.Processes {
		if p.Group != p.ID {
			p.puppet.call(unix.SYS_SETPGID, 0, uint64(p.Group))
		}
	}
	for _, p := range l.Processes {
		if p.Ended {
			p.end()
			l.spent[p.ID] = &spent{Own: p.Spent.Own, Children: p.Spent.Children, ended: true}
		}
	}
}

func (p *process) end() {
	q := p.puppet
	if p.Status.Exited() {
		q.aim(unix.SYS_EXIT_GROUP, uint64(p.Status.ExitStatus()))
	} else {
		q.setLimit(unix.RLIMIT_CORE, unix.Rlimit{})
		setMask(q.id, ^(uint64(1) << (p.Status.Signal() - 1)))
		q.aim(unix.SYS_KILL, uint64(q.id), uint64(p.Status.Signal()))
	}
	status := unix.WaitStatus(0x7f)
	for pass := 0; status.Stopped(); {
		check(unix.PtraceCont(q.id, pass))
		if status, pass = q.await(q.id), 0; status>>16 == 0 {
			pass = int(status.StopSignal())
		}
	}
	if status != p.Status {
		decline("a process that had ended could not be ended in the same way")
	}
}

func (p puppet) setLimit(resource int, limit unix.Rlimit) {
	p.call(unix.SYS_SETRLIMIT, uint64(resource), p.put(bytesOf(&limit)))
}

// limit returns one that the program has set, as far as this machine allows, or else this machine's own.
func (l *loaded) limit(p *process, resource int) unix.Rlimit {
	had, here := p.Limits[resource], l.inherited[resource]
	if had == l.Inherited[resource] {
		return here
	}
	return unix.Rlimit{Cur: min(had.Cur, here.Max), Max: min(had.Max, here.Max)}
}

func (l *loaded) giveMemory(p *process) {
	if q := p.puppet; !p.Forked {
		q.setLimit(unix.RLIMIT_STACK, l.limit(p, unix.RLIMIT_STACK)) // by which an exec decides where new areas go
		q.call(unix.SYS_EXECVE, q.text(p.Program))
		p.puppet = l.blank(q)
	}
	l.fillMemory(p.puppet, p)
}

func (l *loaded) rebuild(p *process) {
	q := p.puppet
	l.takeFiles(q, p.Descriptors)
	q.call(unix.SYS_CHDIR, q.text(p.Folder))
	q.call(unix.SYS_UMASK, p.Umask)
	for _, call := range p.Traits.Replays {
		q.call(call[0], call[1], call[2])
	}
	// This also drops the signals by which the keeper has heard of the children that it has ended.
	q.call(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), q.put(bytesOf(&action{})), 0, 8)
	for i, a := range p.Actions {
		if a != (action{}) {
			q.call(unix.SYS_RT_SIGACTION, uint64(i+1), q.put(bytesOf(&a)), 0, 8)
		}
	}
	for _, t := range p.Threads {
		own := q
		if t.ID != p.ID {
			own = q.clone(unix.CLONE_VM|unix.CLONE_FS|unix.CLONE_FILES|unix.CLONE_SIGHAND|unix.CLONE_THREAD|unix.CLONE_SYSVSEM, t.ID)
		}
		t.rebuild(own, p.ID)
	}
	for _, s := range p.Signals {
		q.call(unix.SYS_RT_SIGQUEUEINFO, uint64(p.ID), uint64(s[0]), q.put(bytesOf(&s)))
	}
	p.makeTimers(q)
	for resource := range p.Limits {
		q.setLimit(resource, l.limit(p, resource))
	}
}

func (t *thread) rebuild(q puppet, process int) {
	const robustHead = 24
	q.call(unix.SYS_SET_TID_ADDRESS, t.ClearedAtExit)
	q.call(unix.SYS_SET_ROBUST_LIST, t.RobustList, robustHead)
	q.call(unix.SYS_SIGALTSTACK, q.put(bytesOf(&t.SignalStack)))
	q.call(unix.SYS_PRCTL, unix.PR_SET_NAME, q.text(t.Name))
	if s := t.Sequence; s.At != 0 {
		q.call(unix.SYS_RSEQ, s.At, uint64(s.Size), 0, uint64(s.Signature))
	}
	for _, s := range t.Signals {
		q.call(unix.SYS_RT_TGSIGQUEUEINFO, uint64(process), uint64(t.ID), uint64(s[0]), q.put(bytesOf(&s)))
	}
	ptrace(unix.PTRACE_SETREGSET, t.ID, extendedState, &unix.Iovec{Base: &t.Extended[0], Len: uint64(len(t.Extended))})
}
