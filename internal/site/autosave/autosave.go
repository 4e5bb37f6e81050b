// Package autosave takes images of a program that knows nothing of saving, and resumes them on another machine. It needs no privilege.
//
// A Keeper lives in a sandbox's supervisor, beside the tracer. The rule is that a program resumes exactly, or starts again:
//
//   - An image is taken while every thread is held still, and has the processes, their memory, their open files and the writable folders.
//   - Only state that is on a list is saved. A system call that is not on the list in calls.go, or an open file or a mapping of
//     an unknown kind, declines the save. The program goes on unharmed, and the caller tries again later.
//   - A resume is refused on another Class of machine, or if a file or a name that the program has used outside its own folders differs.
//   - No clock moves while the program is held or away. One that cannot be made to stand still ends saving when it is read,
//     and if a gap has been hidden by then, the run is Exposed and must start again.
//
// journal/saving-unmodified-programs.md has the alternatives, and what a program can still see.
package autosave

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Possible returns why this machine cannot save, if it cannot. Linux 5.13 is the first to tell a tracer of restartable sequences.
func Possible() error {
	var kernel unix.Utsname
	_ = unix.Uname(&kernel) // a failure leaves version 0
	return possibleOn(runtime.GOARCH, unix.ByteSliceToString(kernel.Release[:]))
}

func possibleOn(arch, release string) error {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // likewise
	switch {
	case arch != "amd64":
		return errors.New("only programs of amd64 can be saved")
	case major < 5 || major == 5 && minor < 13:
		return fmt.Errorf("saving needs Linux 5.13, and this machine has %s", release)
	}
	return nil
}

// Class names the machines that can resume each other's images: those with so many of one processor, and one series of Linux.
// It is empty on a machine that cannot save.
func Class() string {
	var kernel unix.Utsname
	processors, err := os.ReadFile("/proc/cpuinfo")
	if Possible() != nil || err != nil || unix.Uname(&kernel) != nil {
		return ""
	}
	possible, _ := os.ReadFile("/sys/devices/system/cpu/possible") // by which programs size their tables
	return classOf(string(processors)+"\npossible: "+string(possible), unix.ByteSliceToString(kernel.Release[:]))
}

// classOf goes by the model's name too, which fixes the rate of the time stamp counter.
func classOf(processors, release string) string {
	first, _, _ := strings.Cut(processors, "\n\n")
	version := strings.SplitN(release+"..", ".", 3)
	text := version[0] + "." + version[1] + "\n"
	for line := range strings.Lines(processors) {
		if strings.HasPrefix(line, "processor") || strings.HasPrefix(line, "possible") {
			text += line
		}
	}
	for line := range strings.Lines(first) {
		if name, _, _ := strings.Cut(line, ":"); slices.Contains([]string{"vendor_id", "cpu family", "model", "model name", "flags"}, strings.TrimSpace(name)) {
			text += line
		}
	}
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:6])
}

// ErrBusy refuses a resume that may well succeed if it is tried again.
var ErrBusy = errors.New("the id of one of the program's processes is taken")

// Config describes one run of a program.
type Config struct {
	// Folders are all that it can write to.
	Folders []string
	// Inputs is a folder whose files the caller knows to be the same wherever an image is resumed.
	Inputs string
	// Account, if not zero, is its user and group.
	Account int
	// Logs are the pipes to which it prints.
	Logs [2]int
	// Memory, if not zero, is the most that it may hold.
	Memory int64
	// End kills it, once it is Exposed.
	End func()
}

// A Connection is one of the program's over TCP, which has sent and read so many bytes.
type Connection struct {
	Local, Peer string
	Sent, Read  int64
}

// Still is called while a program is frozen. It returns what a new connection must begin with to stand in for each, or declines the save.
type Still func([]Connection) (greetings [][]byte, _ error)

// A File is one of an image's.
type File struct {
	Name string
	Sums []Sum // of all its bytes, in order
}

// A Sum is the CRC-32 of so many bytes.
type Sum struct {
	Length int64
	CRC    uint32
}
