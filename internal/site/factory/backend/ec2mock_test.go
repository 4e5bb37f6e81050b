package backend

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// mockEC2 speaks the three calls of EC2's query API that the back end makes. An
// instance is its user data, run with a shutdown command that only takes notes.
type mockEC2 struct {
	t   *testing.T
	bin string

	mu        sync.Mutex
	instances []*instance
	lost      bool // the first reply to RunInstances
}

type instance struct {
	token, tag string
	cmd        *exec.Cmd
	ended      atomic.Bool
}

func (m *mockEC2) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !strings.Contains(r.Header.Get("Authorization"), "Credential=key/") {
		m.t.Errorf("a request signed as %q", r.Header.Get("Authorization"))
	}
	action := r.FormValue("Action")
	var body string
	switch action {
	case "RunInstances":
		if m.run(r); !m.lost {
			m.lost = true
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	case "DescribeInstances": // one a page
		i, _ := strconv.Atoi(r.FormValue("NextToken"))
		if i < len(m.instances) {
			body = fmt.Sprintf("<nextToken>%d</nextToken>", i+1)
			if in := m.instances[i]; r.FormValue("Filter.1.Name") == "tag:tess-pilot" && strings.HasPrefix(in.tag, strings.TrimSuffix(r.FormValue("Filter.1.Value.1"), "*")) {
				body += fmt.Sprintf(`<reservationSet><item><instancesSet><item><instanceId>i-%d</instanceId><instanceState><name>%s</name></instanceState>
					<tagSet><item><key>tess-pilot</key><value>%s</value></item></tagSet></item></instancesSet></item></reservationSet>`,
					i, map[bool]string{false: "running", true: "terminated"}[in.ended.Load()], in.tag)
			}
		}
	case "TerminateInstances":
		if i, _ := strconv.Atoi(strings.TrimPrefix(r.FormValue("InstanceId.1"), "i-")); !m.instances[i].ended.Load() {
			_ = syscall.Kill(-m.instances[i].cmd.Process.Pid, syscall.SIGTERM)
		}
	default:
		m.t.Errorf("unexpected action %q", action)
	}
	fmt.Fprintf(w, "<%[1]sResponse>%[2]s</%[1]sResponse>", action, body)
}

func (m *mockEC2) run(r *http.Request) {
	for key, want := range map[string]string{"InstanceMarketOptions.MarketType": "spot", "InstanceMarketOptions.SpotOptions.MaxPrice": "0.25",
		"InstanceMarketOptions.SpotOptions.SpotInstanceType": "one-time", "InstanceInitiatedShutdownBehavior": "terminate", "MaxCount": "1", "ImageId": "ami-1"} {
		if got := r.FormValue(key); got != want {
			m.t.Errorf("RunInstances has %s=%q, want %q", key, got, want)
		}
	}
	for _, in := range m.instances {
		if in.token == r.FormValue("ClientToken") {
			return
		}
	}
	script, _ := base64.StdEncoding.DecodeString(r.FormValue("UserData"))
	if strings.Contains(string(script), token) {
		m.t.Error("the site's token is in the user data, which jobs can read")
	}
	in := &instance{token: r.FormValue("ClientToken"), tag: r.FormValue("TagSpecification.1.Tag.1.Value"), cmd: exec.Command("/bin/sh", "-c", string(script))}
	// Only the stand-in is on PATH, so the real shutdown cannot be reached.
	in.cmd.Env, in.cmd.Stderr, in.cmd.SysProcAttr = []string{"PATH=" + m.bin}, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := in.cmd.Start(); err != nil {
		m.t.Error(err)
		return
	}
	m.instances = append(m.instances, in)
	go func() { _ = in.cmd.Wait(); in.ended.Store(true) }()
}
