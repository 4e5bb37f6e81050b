//go:build amd64

package autosave

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// saving is one image in the making.
type saving struct {
	*Keeper
	image
	frozen *trace.Frozen
	since  time.Time
	store  store

	surveyed bool // and found to have nothing that is not on the list

	names   map[uint64]string // of the files in the program's folders, by inode
	held    map[string]bool   // the files that are open or mapped
	objects map[objectKey]int
	mapped  map[int]map[[2]uint64]bool // what has been taken of each object that is only mapped
	later   []func()                   // once those names are known
	last    []func()                   // once all memory has been taken
	inline  int64
	memory  int64
}

// Save writes an image to an empty folder. An error leaves the program unharmed.
func (k *Keeper) Save(f *trace.Frozen, dir *os.File, still Still) (files []File, err error) {
	defer catch(&err)
	k.checkTraits()
	s := &saving{Keeper: k, frozen: f, since: time.Now(), names: map[uint64]string{}, held: map[string]bool{}, objects: map[objectKey]int{}, mapped: map[int]map[[2]uint64]bool{}}
	s.image = image{Class: Class(), Clocks: k.clocks.read(), Host: k.shownHost(), Booted: k.booted, LastID: lastID(), Inherited: *k.inherited, Answers: k.answers}
	s.listProcesses()
	defer s.release()
	for _, p := range s.living() {
		s.seize(p)
	}
	for _, p := range s.living() {
		s.survey(p)
	}
	s.pairSockets()
	s.checkNamedPipes()
	s.checkLocks()
	for _, kind := range []string{"shm", "sem", "msg"} {
		if list, _ := os.ReadFile("/proc/sysvipc/" + kind); strings.Count(string(list), "\n") > 1 { // a kernel may lack them
			decline("the program has System V objects")
		}
	}
	s.stand(still)
	s.surveyed = true
	defer s.store.close()
	s.store.open(dir, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	k.asProgram(func() {
		s.saveOutside()
		s.saveFolders()
	})
	for _, do := range s.later {
		do()
	}
	for _, p := range s.living() {
		s.saveMemory(p)
	}
	for _, do := range s.last {
		do()
	}
	s.Sums, s.Generation = s.store.sums, k.clocks.Generation
	for i, sums := range s.Sums {
		files = append(files, File{pagesName(i), sums})
	}
	files = append(files, s.write(dir))
	return files, nil
}

func (im *image) living() []*process {
	return slices.DeleteFunc(slices.Clone(im.Processes), func(p *process) bool { return p.Ended })
}

// remember returns how a file looks. One that is dated ahead must go on looking so when the clocks are set back.
func (s *saving) remember(stat unix.Statx_t) look {
	real := lookOf(stat)
	shown := s.shown(real)
	if max(shown.Dates[0], shown.Dates[1]) > s.Clocks.Clocks[unix.CLOCK_REALTIME] {
		s.disguises.dress(real, shown)
	}
	return shown
}

// listProcesses declines a family that could not be put together again.
func (s *saving) listProcesses() {
	const supervisor = 1
	byID := map[int]*process{}
	var all []*process
	for _, id := range numbered("/proc")[1:] {
		f := statFields(read(proc(id, "stat")))
		p := &process{ID: id, Parent: int(number(f[4], 10)), Group: int(number(f[5], 10)), Session: int(number(f[6], 10)), Ended: f[3] == "Z", Spent: s.spentBy(id)}
		if f[7] != "0" || f[38] != "17" {
			decline("a process has a terminal, or does not signal its end")
		}
		if p.Status = unix.WaitStatus(number(f[52], 10)); p.Ended {
			p.Spent.Own[userTime] += int64(number(f[14], 10)+number(f[16], 10)) * 1e4
			p.Spent.Own[systemTime] += int64(number(f[15], 10)+number(f[17], 10)) * 1e4
		}
		for i, n := range []int{26, 27, 45, 46, 47, 47, 28, 48, 49, 50, 51} {
			p.Layout[i] = number(f[n], 10)
		}
		byID[id], all = p, append(all, p)
	}
	s.Processes = []*process{byID[s.frozen.First()]}
	for _, p := range all {
		if p.Parent == supervisor && p.ID != s.frozen.First() {
			s.Processes = append(s.Processes, p)
		}
	}
	for i := 0; i < len(s.Processes); i++ {
		p, session := s.Processes[i], supervisor
		if p.parent = byID[p.Parent]; p.parent != nil {
			session = p.parent.Session
		}
		if leader := byID[p.Group]; leader == nil || leader.Group != p.Group || p.Session != session && p.Session != p.ID {
			decline("a process has outlived the leader of its group or its session")
		}
		if p.Ended && p.Status.CoreDump() {
			decline("a process has crashed")
		}
		for _, child := range all {
			if child.Parent == p.ID {
				s.Processes = append(s.Processes, child)
			}
		}
	}
}

// seize makes puppets of a process's threads, and stops its timers. release undoes as much of it as was done.
func (s *saving) seize(p *process) {
	vdso := vdsoOf(p.ID)
	if code, _ := peek[[len(vdsoCode)]byte](p.ID, vdso+codeAt); string(code[:]) != vdsoCode {
		decline("a process has moved its vDSO")
	}
	for _, id := range slices.Insert(slices.DeleteFunc(numbered(proc(p.ID, "task")), func(id int) bool { return id == p.ID }), 0, p.ID) {
		t := &thread{ID: id, Registers: registersOf(id), Mask: maskOf(id), Notes: must(s.frozen.Notes(id))}
		t.readRegisters()
		if slices.ContainsFunc(append(waitingSignals(id, 0), waitingSignals(id, unix.PTRACE_PEEKSIGINFO_SHARED)...), func(s signal) bool { return s[0] == int32(unix.SIGSTOP) }) {
			decline("a process is about to stop")
		}
		p.Threads = append(p.Threads, t)
		setMask(id, none)
		t.Started = s.startOf(id, statFields(read(proc(id, "stat"))))
		s.started[id] = t.Started
	}
	q := puppet{id: p.ID, await: s.frozen.Await, gadget: vdso + gadgetAt}
	q.pad = q.call(unix.SYS_MMAP, 0, padSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS, none) // which joins no other area
	p.puppet = q
	p.stopTimers(q, s.since)
	p.Signals = p.keptSignals(p.ID, unix.PTRACE_PEEKSIGINFO_SHARED)
	for _, t := range p.Threads {
		t.Signals = p.keptSignals(t.ID, 0)
	}
}

const extendedState = 0x202 // NT_X86_XSTATE

func (t *thread) readRegisters() {
	const restartByKernel, inUseAt, tiles = -516, 512, 1 << 18
	if r := t.Registers; r.Cs != wideCode || int64(r.Orig_rax) >= 0 && int64(r.Rax) == restartByKernel || r.Rax == unix.SYS_RESTART_SYSCALL && isAtCall(t.ID, r.Rip) {
		decline("a thread is in a wait that only this machine's kernel could go on with")
	}
	if t.Registers.Orig_rax == unix.SYS_CONNECT { // which another may be making for it
		decline("a thread is making a connection")
	}
	t.Extended = make([]byte, 1<<15)
	all := unix.Iovec{Base: &t.Extended[0], Len: uint64(len(t.Extended))}
	ptrace(unix.PTRACE_GETREGSET, t.ID, extendedState, &all)
	if t.Extended = t.Extended[:all.Len]; binary.LittleEndian.Uint64(t.Extended[inUseAt:])&tiles != 0 {
		decline("a thread is using AMX")
	}
	ptrace(unix.PTRACE_GET_RSEQ_CONFIGURATION, t.ID, unsafe.Sizeof(t.Sequence), &t.Sequence)
	critical, _ := peek[uint64](t.ID, t.Sequence.At+8)
	if bounds, ok := peek[[3]uint64](t.ID, critical); ok && t.Registers.Rip-bounds[1] < bounds[2] {
		decline("a thread is in a restartable sequence")
	}
}

func isAtCall(thread int, address uint64) bool {
	code, _ := peek[[2]byte](thread, address)
	return string(code[:]) == "\x0f\x05"
}

// release sets the clocks back by the pause, and puts every thread back as it was. A program that was soon declined keeps its clocks,
// since what it was declined for may be a timer or a peer that has gone on.
func (s *saving) release() {
	if pause := time.Since(s.since); s.surveyed && pause > tick || pause > trace.FreezeWait {
		s.clocks.set(s.Clocks)
	}
	for _, p := range s.living() {
		var err error
		func() {
			defer catch(&err)
			p.letGo(&s.clocks)
		}()
		s.mend(p.ID, &err)
	}
}

// letGo is the last that a save or a resume does to a process.
func (p *process) letGo(c *clocks) {
	if len(p.Threads) == 0 {
		c.writeVDSO(p.ID)
		return
	}
	defer func() {
		for _, t := range p.Threads {
			ptrace(unix.PTRACE_SETREGS, t.ID, 0, &t.Registers)
			setMask(t.ID, t.Mask)
		}
	}()
	q, vdso := p.puppet, c.writeVDSO(p.ID)
	if q.pad == 0 {
		return
	}
	p.startTimers(q)
	if q.gadget != vdso+gadgetAt {
		own := q.gadget
		q.gadget = vdso + gadgetAt
		q.call(unix.SYS_MUNMAP, own, page)
	}
	q.call(unix.SYS_MUNMAP, q.pad, padSize)
}

// survey takes all of a process but its pages.
func (s *saving) survey(p *process) {
	q := p.puppet
	p.Program, p.Folder = must(os.Readlink(proc(p.ID, "exe"))), must(os.Readlink(proc(p.ID, "cwd")))
	if strings.HasSuffix(p.Program, deleted) || strings.HasSuffix(p.Folder, deleted) {
		decline("a process's program or folder has been removed")
	}
	for _, space := range []string{"ns/user", "ns/mnt", "ns/pid", "ns/net", "ns/ipc", "ns/uts", "ns/time", "root"} {
		own, _ := os.Readlink(proc(1, space)) // a kernel may lack some
		if its, _ := os.Readlink(proc(p.ID, space)); its != own {
			decline("the program uses namespaces")
		}
	}
	if p.Parent != 1 && (share(sameMemory, p.ID, p.Parent, 0, 0) || share(sameFiles, p.ID, p.Parent, 0, 0) || share(sameFolder, p.ID, p.Parent, 0, 0)) {
		decline("two processes share their memory or their files")
	}
	if p.Limits = limitsOf(p.ID); p.Limits[unix.RLIMIT_CPU] != s.inherited[unix.RLIMIT_CPU] {
		decline("the program has limited its processor time")
	}
	for _, fd := range numbered(proc(p.ID, "fd")) {
		p.Descriptors = append(p.Descriptors, s.saveDescriptor(p.ID, fd))
	}
	s.surveyMemory(p, q.pad)
	p.Umask, p.Auxv, p.Traits = number(field(read(proc(p.ID, "status")), "Umask"), 8), []byte(read(proc(p.ID, "auxv"))), s.traitsOf(p.ID)
	p.Layout[5] = q.call(unix.SYS_BRK)
	for i := range p.Actions {
		p.Actions[i] = ask[action](q, unix.SYS_RT_SIGACTION, uint64(i+1), 0, q.pad, 8)
	}
	for _, t := range p.Threads {
		if q.id = t.ID; !share(sameFiles, p.ID, t.ID, 0, 0) || !share(sameFolder, p.ID, t.ID, 0, 0) {
			decline("a thread has files of its own")
		}
		if ask[int32](q, unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, q.pad) != 0 {
			decline("a process is to be signalled when its parent ends")
		}
		t.Pin, t.Name = pinOf(t.ID), strings.TrimSuffix(read(proc(t.ID, "comm")), "\n")
		t.ClearedAtExit = ask[uint64](q, unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, q.pad)
		t.RobustList = ask[uint64](q, unix.SYS_GET_ROBUST_LIST, 0, q.pad, q.pad+8)
		t.SignalStack = ask[[3]uint64](q, unix.SYS_SIGALTSTACK, 0, q.pad)
		t.Spent = q.usage(unix.RUSAGE_THREAD).plus(1, s.threads[t.ID])
	}
	p.Spent = spent{Own: q.usage(unix.RUSAGE_SELF).plus(1, p.Spent.Own), Children: q.usage(unix.RUSAGE_CHILDREN).plus(1, p.Spent.Children)}
}
