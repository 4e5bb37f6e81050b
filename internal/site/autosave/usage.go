//go:build amd64

package autosave

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// The kernel counts a resumed process's time from zero. The keeper adds what it had used before, wherever the kernel tells of that.

// usage is struct rusage, with each time in microseconds in its second word.
type usage [18]int64

const userTime, systemTime, peakMemory = 1, 3, 4

// spent is what a process, and the children that it has waited for, had used.
type spent struct {
	Own, Children usage
	ended         bool
}

// plus adds another's counts, or with a sign of -1 takes them away.
func (u usage) plus(sign int64, o usage) usage {
	peak := max(u[peakMemory], o[peakMemory])
	for i := range u {
		u[i] += sign * o[i]
	}
	for _, i := range []int{userTime, systemTime} {
		u[i-1], u[i] = 0, u[i-1]*1e6+u[i]
	}
	u[peakMemory] = peak
	return u
}

// ticks rounds a time up, so that a sum which is rounded down does not go back.
func (u usage) ticks(which int) int64 { return (u[which] + 9999) / 1e4 }

func (u usage) addTo(thread int, address uint64) {
	edit(thread, address, func(told *usage) {
		*told = told.plus(1, u)
		for _, i := range []int{userTime, systemTime} {
			told[i-1], told[i] = told[i]/1e6, told[i]%1e6
		}
	})
}

func (p puppet) usage(whose int64) usage {
	return ask[usage](p, unix.SYS_GETRUSAGE, uint64(whose), p.pad)
}

func (k *Keeper) spentBy(process int) spent {
	if s := k.spent[process]; s != nil {
		return *s
	}
	return spent{}
}

// offsetFor returns what to add to any clock that a thread names.
func (k *Keeper) offsetFor(thread int, clock int32) int64 {
	const ofThread, userOnly = 4, 1 // in a negative id, which has that of a process or a thread above them
	var used usage
	id := int(^(clock >> 3))
	switch {
	case clock == unix.CLOCK_THREAD_CPUTIME_ID, clock < 0 && clock&ofThread != 0 && id == 0:
		used = k.threads[thread]
	case clock == unix.CLOCK_PROCESS_CPUTIME_ID, clock < 0 && id == 0:
		used = k.spentBy(k.processOf(thread)).Own
	case clock >= 0:
		return k.clocks.offset(int(clock))
	case clock&ofThread != 0:
		used = k.threads[id]
	default:
		used = k.spentBy(id).Own
	}
	if clock < 0 && clock&3 == userOnly {
		used[systemTime] = 0
	}
	return (used[userTime] + used[systemTime]) * 1e3
}

// tellsUsage follows getrusage.
func (k *Keeper) tellsUsage(c *trace.Call, _ int64) {
	s := k.spentBy(k.processOf(c.Thread))
	map[int32]usage{unix.RUSAGE_SELF: s.Own, unix.RUSAGE_CHILDREN: s.Children, unix.RUSAGE_THREAD: k.threads[c.Thread]}[int32(c.Args[0])].addTo(c.Thread, c.Args[1])
}

func (s spent) ticks() [4]int64 {
	return [4]int64{s.Own.ticks(userTime), s.Own.ticks(systemTime), s.Children.ticks(userTime), s.Children.ticks(systemTime)}
}

// tellsTicks follows times.
func (k *Keeper) tellsTicks(c *trace.Call, result int64) {
	c.SetResult(result + k.clocks.offsets.Ticks)
	edit(c.Thread, c.Args[0], func(told *[4]int64) {
		for i, ticks := range k.spentBy(k.processOf(c.Thread)).ticks() {
			told[i] += ticks
		}
	})
}

// waited follows wait4 and waitid.
func (k *Keeper) waited(c *trace.Call, result int64) {
	child, at, reaps := int(result), c.Args[3], true
	if c.Number == unix.SYS_WAITID {
		id, _ := peek[int32](c.Thread, c.Args[2]+16)
		child, at, reaps = int(id), c.Args[4], c.Args[3]&unix.WNOWAIT == 0
	}
	s := k.spentBy(child)
	all := s.Own.plus(1, s.Children)
	if all.addTo(c.Thread, at); s.ended && reaps {
		parent := k.spentBy(k.processOf(c.Thread))
		parent.Children = parent.Children.plus(1, all)
		k.spent[k.processOf(c.Thread)] = &parent
		delete(k.spent, child)
	}
}

// limitsTime is for a call that names a resource in an argument, and its new limit in the next. The kernel would count only from a resume.
func limitsTime(arg int) handler {
	return handler{enter: func(k *Keeper, c *trace.Call) bool {
		process := k.processOf(c.Thread)
		if arg > 0 && int32(c.Args[0]) != 0 {
			process = k.processOf(int(int32(c.Args[0])))
		}
		if limit, given := peek[uint64](c.Thread, c.Args[arg+1]); int32(c.Args[arg]) == unix.RLIMIT_CPU && given && limit != unix.RLIM_INFINITY && k.spent[process] != nil {
			k.expose("has limited its processor time")
		}
		return false
	}}.in()
}

// clockFile sorts the files of /proc and /sys that tell the time or the host's name: into those that the keeper rewrites, and those that it cannot.
func clockFile(path string) (rewritten, exposes bool) {
	name := path[strings.LastIndexByte(path, '/')+1:]
	if strings.HasPrefix(path, "/sys/") {
		return false, strings.Contains(path, "/rtc/") || name == "cpu.stat" || strings.HasPrefix(name, "cpuacct.")
	}
	if !strings.HasPrefix(path, "/proc/") || strings.HasPrefix(path, "/proc/1/") {
		return false, false
	}
	return path == hostnameFile || name == "uptime" || name == "stat", name == "sched" || name == "schedstat" || name == "timer_list" || name == "rtc"
}

// reads is for a call that reads from the file in an argument. Only read and pread can be answered with another text.
func reads(arg int) handler {
	return handler{
		enter: func(k *Keeper, c *trace.Call) bool {
			c.Whole = c.Number == unix.SYS_SENDFILE || c.Number == unix.SYS_COPY_FILE_RANGE
			rewritten, exposes := clockFile(fileOf(c.Thread, c.Args[arg]))
			return c.Whole || exposes || rewritten
		},
		leave: func(k *Keeper, c *trace.Call, result int64) {
			path := fileOf(c.Thread, c.Args[arg])
			switch rewritten, exposes := clockFile(path); {
			case rewritten && (c.Number == unix.SYS_READ || c.Number == unix.SYS_PREAD64):
				if k.clocks.shifted() {
					k.rewrite(c, path, result)
				}
			case (rewritten || exposes) && result > 0:
				k.expose("has read " + path)
			}
		},
	}
}

// rewrite answers a read of such a file anew.
func (k *Keeper) rewrite(c *trace.Call, path string, result int64) {
	fd := borrow(k.processOf(c.Thread), int(int32(c.Args[0])))
	defer unix.Close(fd)
	from := int64(c.Args[3])
	if c.Number == unix.SYS_READ {
		from = must(unix.Seek(fd, 0, unix.SEEK_CUR)) - result
	}
	if now, err := os.ReadFile(path); err == nil && (from == 0 || k.texts[path] == "") {
		const most = 1000
		if len(k.texts) > most {
			clear(k.texts)
		}
		k.texts[path] = k.shownText(path, string(now))
	} else if err != nil && from == 0 { // its process has just gone
		c.SetResult(-int64(unix.ESRCH))
		return
	}
	text := k.texts[path][min(from, int64(len(k.texts[path]))):]
	text = text[:min(c.Args[2], uint64(len(text)))]
	poke(c.Thread, c.Args[1], []byte(text))
	if c.SetResult(int64(len(text))); c.Number == unix.SYS_READ {
		must(unix.Seek(fd, from+int64(len(text)), unix.SEEK_SET))
	}
}

func (k *Keeper) shownText(path, text string) string {
	const times, startTime = 14, 22
	now := k.clocks.read()
	var process, thread int
	switch _, _ = fmt.Sscanf(path, "/proc/%d/task/%d", &process, &thread); {
	case path == hostnameFile:
		name := k.shownHost().Name.Nodename
		return unix.ByteSliceToString(name[:]) + "\n"
	case path == "/proc/uptime":
		_, idle, _ := strings.Cut(text, " ")
		return fmt.Sprintf("%d.%02d %s", now.Clocks[unix.CLOCK_BOOTTIME]/1e9, now.Clocks[unix.CLOCK_BOOTTIME]/1e7%100, idle)
	case path == "/proc/stat":
		before, rest, _ := strings.Cut(text, "\nbtime ")
		_, rest, _ = strings.Cut(rest, "\n")
		return fmt.Sprintf("%s\nbtime %d\n%s", before, k.booted, rest)
	case process == 0:
		return text
	}
	fields, s := statFields(text), k.spentBy(process)
	if thread != 0 {
		s.Own, process = k.threads[thread], thread
	}
	for i, ticks := range s.ticks() {
		fields[times+i] = strconv.FormatInt(int64(number(fields[times+i], 10))+ticks, 10)
	}
	fields[startTime] = strconv.FormatInt(k.startOf(process, fields), 10)
	return strings.Join(fields[2:], " ") + "\n"
}

// startOf returns when a thread started, in ticks since the boot. One that has seen a pause keeps what it showed before.
func (k *Keeper) startOf(thread int, stat []string) int64 {
	if ticks, known := k.started[thread]; known {
		return ticks
	}
	return int64(number(stat[22], 10)) + k.clocks.offset(unix.CLOCK_BOOTTIME)/1e7
}

// bootTime is the second of the machine's.
func bootTime() int64 {
	_, rest, _ := strings.Cut(read("/proc/stat"), "\nbtime ")
	second, _, _ := strings.Cut(rest, "\n")
	return int64(number(second, 10))
}
