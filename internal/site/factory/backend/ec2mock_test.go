package backend

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// mockEC2 speaks the calls of EC2's query API that the back end makes. An
// instance is its user data, run with a shutdown command that only takes notes.
type mockEC2 struct {
	t   *testing.T
	bin string

	mu        sync.Mutex
	instances []*instance
	throttles bool
	asked     string
	full      atomic.Bool
	lost      bool // the first reply to RunInstances
}

func startMockEC2(t *testing.T) (Job, EC2Config, *mockEC2) {
	job, mock := newJob(t, t.TempDir()), &mockEC2{t: t, bin: t.TempDir()}
	server := httptest.NewServer(mock)
	t.Cleanup(server.Close)
	job.TokenFile = mock.bin + "/token"
	cfg := EC2Config{Region: "test-1", Endpoint: server.URL, Credentials: mock.bin + "/keys", Image: "ami-1", InstanceType: "m7a.large"}
	check(t, os.WriteFile(job.TokenFile, []byte(token+"\n"), 0o600), os.WriteFile(cfg.Credentials, []byte("key\r\nsecret\r\n"), 0o600),
		os.WriteFile(mock.bin+"/shutdown", []byte("#!/bin/sh\necho \"$*\" >> \"$0.notes\"\n"), 0o755))
	return job, cfg, mock
}

// request is the last that asked for instances.
func (m *mockEC2) request() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.asked
}

type instance struct {
	token, tag string
	fleet      string // a second tag's key
	index      int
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
	if m.throttles {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Response><Errors><Error><Code>RequestLimitExceeded</Code><Message>Request limit exceeded.</Message></Error></Errors></Response>")
		return
	}
	var body string
	switch action {
	case "DescribeImages":
		body = `<imagesSet><item><rootDeviceName>xvda</rootDeviceName><blockDeviceMapping><item><deviceName>xvdb</deviceName></item>
			<item><deviceName>xvda</deviceName><ebs><volumeSize>8</volumeSize></ebs></item></blockDeviceMapping></item></imagesSet>`
	case "CreateFleet":
		first := len(m.instances)
		m.launch(r, "LaunchTemplateConfigs.1.LaunchTemplateSpecification.LaunchTemplateSpecificationUserData", "TargetCapacitySpecification.TotalTargetCapacity")
		for i, in := range m.instances[first:] { // each in a pool of its own
			in.index, in.fleet = 0, r.FormValue("TagSpecification.1.Tag.2.Key")
			body += fmt.Sprintf("<item><instanceIds><item>i-%d</item></instanceIds></item>", first+i)
		}
		body = "<errorSet><item><errorCode>InsufficientInstanceCapacity</errorCode></item></errorSet><fleetInstanceSet>" + body + "</fleetInstanceSet>"
	case "RunInstances":
		m.run(r)
		if !m.lost {
			m.lost = true
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		for _, in := range m.instances {
			if in.token == r.FormValue("ClientToken") {
				body += "<item></item>"
			}
		}
		body = "<instancesSet>" + body + "</instancesSet>"
	case "DescribeInstances": // one a page
		i, _ := strconv.Atoi(r.FormValue("NextToken"))
		if i < len(m.instances) {
			body = fmt.Sprintf("<nextToken>%d</nextToken>", i+1)
			if in := m.instances[i]; r.FormValue("Filter.1.Name") == "tag:tess-pilot" && strings.HasPrefix(in.tag, strings.TrimSuffix(r.FormValue("Filter.1.Value.1"), "*")) {
				body += fmt.Sprintf(`<reservationSet><item><instancesSet><item><instanceId>i-%d</instanceId><amiLaunchIndex>%d</amiLaunchIndex><instanceState><name>%s</name></instanceState>
					<tagSet><item><key>tess-pilot</key><value>%s</value></item><item><key>%s</key></item></tagSet></item></instancesSet></item></reservationSet>`,
					i, in.index, map[bool]string{false: "running", true: "terminated"}[in.ended.Load()], in.tag, in.fleet)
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
		"InstanceMarketOptions.SpotOptions.SpotInstanceType": "one-time", "InstanceInitiatedShutdownBehavior": "terminate", "MinCount": "1", "ImageId": "ami-1"} {
		if got := r.FormValue(key); got != want {
			m.t.Errorf("RunInstances has %s=%q, want %q", key, got, want)
		}
	}
	m.launch(r, "UserData", "MaxCount")
}

func (m *mockEC2) launch(r *http.Request, scriptKey, countKey string) {
	if m.asked = r.Form.Encode(); m.full.Load() {
		return
	}
	for _, in := range m.instances {
		if in.token == r.FormValue("ClientToken") {
			return
		}
	}
	script, _ := base64.StdEncoding.DecodeString(r.FormValue(scriptKey))
	if strings.Contains(string(script), token) {
		m.t.Error("the site's token is in the user data, which jobs can read")
	}
	const capacity = 2
	wanted, _ := strconv.Atoi(r.FormValue(countKey))
	for index := range min(wanted, capacity) {
		in := &instance{token: r.FormValue("ClientToken"), tag: r.FormValue("TagSpecification.1.Tag.1.Value"), index: index, cmd: exec.Command("/bin/sh", "-c", string(script))}
		// Only the stand-ins are on PATH, so the real shutdown and cloud-init cannot be reached.
		in.cmd.Env, in.cmd.Stderr, in.cmd.SysProcAttr = []string{"PATH=" + m.bin, fmt.Sprint("INDEX=", index), fmt.Sprint("ID=i-", len(m.instances))}, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
		if err := in.cmd.Start(); err != nil {
			m.t.Error(err)
			return
		}
		m.instances = append(m.instances, in)
		go func() { _ = in.cmd.Wait(); in.ended.Store(true) }()
	}
}
