package sandbox

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/trace"
)

func TestAProgramThatFillsItsOwnTmpfs(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	_, seen := watched(t, c, withMounts("head -c 100000 /dev/zero >small/f"))
	bugtest.Shows(t, seen.Has(trace.FileFailed), "2292: the machine is blamed", seen)
}

func TestASwappedLinkThatNoProgramHasFollowed(t *testing.T) {
	site := open(t)
	put(t, site+"/v1/runs", "1")
	relink(t, "v1", site+"/latest")
	c := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
	must(t, c.Ready())
	relink(t, "v2", site+"/latest")
	bugtest.Shows(t, c.Outdated(0) != nil, "2201: the sandbox is outdated", nil)
}

func TestThePeerOfALocalSocketBehindTheFence(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	out := saidByPython(t, fenced(t, barred), `
import os, socket, struct
server, caller = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX); server.bind("s"); server.listen(); caller.connect("s")
print(struct.unpack("3i", server.accept()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0] == os.getpid())`)
	bugtest.Shows(t, out == "False", "2290: it sees another process as its caller", out)
}

func TestALocalSocketOfAJobThatIsNotIsolatedUnderALongDir(t *testing.T) {
	h := newHost(t, Config{Dir: t.TempDir() + "/" + strings.Repeat("d", 100), NoNamespaces: true})
	out := saidByPython(t, acquire(t, h, "ada"), `
import os, socket
try: socket.socket(socket.AF_UNIX).bind(os.environ["TMPDIR"] + "/listener")
except OSError as e: print(e)`)
	bugtest.Shows(t, out == "AF_UNIX path too long", "4860: no socket can be made in TMPDIR", out)
}

func TestANewNameWhereTheKernelRemembersNone(t *testing.T) {
	site := open(t)
	c := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
	must(t, c.Ready())
	put(t, site+"/another's", "")
	_ = os.WriteFile(ownFolder(c.dir, site)+"/"+witness, nil, 0o644) // the cache then has it as missing no more; on a network's disk it never had
	bugtest.Shows(t, c.Gained(false) != nil, "4464: a run that has looked for nothing is discarded", nil)
}

func TestADatagramToAnAddressThatIsBarredSingly(t *testing.T) {
	own, err := net.ListenPacket("udp4", "127.0.0.1:0")
	must(t, err)
	defer own.Close()
	at := own.LocalAddr().(*net.UDPAddr).AddrPort()
	out := saidByPython(t, fenced(t, at), fmt.Sprintf("from socket import *\nprint(socket(type=SOCK_DGRAM).sendto(b'x', ('127.0.0.1', %d)))", at.Port()))
	bugtest.Shows(t, out == "1", "5533: it is sent", out)
}

func TestAConfinedProgramCallsAnAbstractSocketOutsideItsSandbox(t *testing.T) {
	name := fmt.Sprint("tess-test-confined-", os.Getpid())
	own, err := net.Listen("unix", "@"+name)
	must(t, err)
	defer own.Close()
	out := try(t, confined(t, fence.Confinement{GridOnly: true}), fmt.Sprintf(`print(socket(AF_UNIX).connect_ex('\0%s'))`, name))
	bugtest.Shows(t, out == "0", "5465: it connects", out)
}
