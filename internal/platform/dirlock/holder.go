package dirlock

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Holder is what a mark says.
type Holder struct {
	Host string
	PID  int
	// Seen is its last beat, by its own clock.
	Seen time.Time

	place   string // see placeOf
	nonce   string
	machine string // see machineID; empty if it is not known
}

func (h Holder) renewed() Holder {
	h.Seen, h.nonce = time.Now(), rand.Text()[:10]
	return h
}

func (h Holder) name() string {
	return fmt.Sprintf("%d,%d,%s,%s,%s,%s", h.PID, h.Seen.Unix(), h.place, h.nonce, url.QueryEscape(h.Host), h.machine)
}

func parseHolder(name string) (h Holder, ok bool) {
	var seen int64
	if _, err := fmt.Sscan(strings.ReplaceAll(name, ",", " "), &h.PID, &seen, &h.place, &h.nonce, &h.Host); err != nil {
		return h, false
	}
	if fields := strings.Split(name, ","); len(fields) > 5 {
		h.machine = fields[5]
	}
	host, err := url.QueryUnescape(h.Host)
	h.Host, h.Seen = host, time.Unix(seen, 0)
	return h, err == nil
}

func hostname() string {
	if host, _ := os.Hostname(); host != "" {
		return host
	}
	return "?"
}

// machineID tells this machine from another of its name. It outlasts a restart only with the system's files on a disk of its own:
// containers and machines that boot from one image may all have the same /etc/machine-id.
func machineID() string {
	const file = "/etc/machine-id"
	id, err := os.ReadFile(file)
	if err != nil || len(bytes.TrimSpace(id)) != 32 || !lasting(file) {
		container, unknown := os.Readlink("/proc/self/ns/pid")
		if id, err = os.ReadFile(bootID); err != nil || unknown != nil {
			return ""
		}
		id = append(id, container...)
	}
	return fmt.Sprintf("%.6x", sha256.Sum256(append(id, "tess"...))) // the id itself is not for other users' eyes
}

// wasHere reports whether a holder is known to have been on this machine, given its machineID.
func (h Holder) wasHere(id string) bool { return h.Host == hostname() && h.machine == id && id != "" }

const bootID = "/proc/sys/kernel/random/boot_id"

// localDisk is the place of every lock on a disk that only one kernel at a time can mount.
const localDisk = "local"

// placeOf names the reach that the kernel's lock on a file is sure to have. On a shared file system that is one mount, until the machine restarts.
func placeOf(path string) string {
	if Local(path) {
		return localDisk
	}
	var stat unix.Stat_t
	boot, err := os.ReadFile(bootID)
	if err != nil || unix.Stat(path, &stat) != nil {
		return rand.Text()
	}
	return fmt.Sprintf("%s-%d", bytes.TrimSpace(boot), stat.Dev)
}
