package job

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/sandbox"
)

// Every address here is the test's own, on loopback.

func listening(t *testing.T) netip.AddrPort {
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return netip.MustParseAddrPort(l.Addr().String())
}

// fenced returns a way to run some Python, which ignores its errors, at a site that has a bar.
func fenced(t *testing.T, c fence.Confinement, metadata fence.Barred, env map[string]string) func(code string, args ...any) outcome {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Confined, box.Barred = c, metadata })
	if err := m.runner.cfg.Sandboxes.Fencing(); err != nil {
		t.Skip(err)
	}
	return func(code string, args ...any) outcome {
		b := shell(`python3 -c "from socket import *; $1" 2>/dev/null; true`, fmt.Sprintf(code, args...))
		b.Program.Env = env
		return m.run(b)
	}
}

func TestARunThatHasMetItsSitesBarIsNotKept(t *testing.T) {
	service, metadata := listening(t), listening(t)
	for name, c := range map[string]fence.Confinement{
		"an address": {Addresses: fence.Barred{service}}, "a range": {Ranges: []fence.Range{{Prefix: netip.MustParsePrefix("127.0.0.0/8")}}}, "grid only": {GridOnly: true},
	} {
		for _, traced := range []string{"1", "0"} {
			t.Run(name+" "+traced, func(t *testing.T) {
				run := fenced(t, c, fence.Barred{metadata}, map[string]string{"TESS_TRACE": traced})
				const connect = "print(socket().connect_ex(('127.0.0.1', %d)))"
				o := run(connect, service.Port())
				if o.ends(machineAtFault, service.String()+", which its site bars"); o.GetCause() != api.Cause_CAUSE_BARRED {
					t.Error("its cause is", o.GetCause())
				}
				run(connect, metadata.Port()).gives(map[string]string{"stdout": "13\n"})
				run("s = socket(); s.bind(('127.0.0.1', 0)); call = lambda: socket().connect_ex(s.getsockname()); print(call(), s.listen(), call())").
					gives(map[string]string{"stdout": "111 None 0\n"})
			})
		}
	}
}

func TestARunThatIsRefusedADatagramSocket(t *testing.T) {
	o := fenced(t, fence.Confinement{GridOnly: true}, nil, nil)("socket(type=%s)", "SOCK_DGRAM")
	bugtest.Shows(t, o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED, "7204: the run is kept", o.Report)
}
