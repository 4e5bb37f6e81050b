package sandbox

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/fence"
)

// Bug 8434. The program only reads the file, so nothing is sent to a name server.
func TestAProgramThatIsKeptToTheGridFindsItsMachinesName(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	hosts := t.TempDir() + "/hosts"
	must(t, os.WriteFile(hosts, []byte("127.0.0.1 other.invalid"), 0o644))
	must(t, unix.Mount(hosts, "/etc/hosts", "", unix.MS_BIND, ""))
	name, err := os.Hostname()
	must(t, err)
	if got := shell(t, confined(t, fence.Confinement{GridOnly: true}), "cat /etc/hosts"); got != "127.0.0.1 other.invalid\n127.0.1.1 "+name {
		t.Errorf("its /etc/hosts has %q", got)
	}
}
