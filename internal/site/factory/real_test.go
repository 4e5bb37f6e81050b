package factory

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/site/factory/backend/peertest"
)

func (s *site) awaitProblem(text string) {
	s.t.Helper()
	s.Eventually("the check to say "+text, func() bool {
		stdout, stderr, code := s.Try("grid", "--check")
		return code == 1 && strings.Contains(stdout+stderr, text)
	})
}

func (s *site) amend(lines string) {
	config, err := os.ReadFile(s.dir + "/site.yaml")
	s.check(err)
	s.check(os.WriteFile(s.dir+"/site.yaml", append(config, "\n"+lines...), 0o644))
}

// lister returns the words that a command of the cluster prints.
func lister(t *testing.T, cluster *peertest.Cluster, argv ...string) func() []string {
	return func() []string {
		out, err := cluster.Command(argv...).Output()
		if err != nil {
			t.Errorf("%s: %v", argv[0], err)
		}
		return strings.Fields(string(out))
	}
}

func TestATaskFinishesOnRealHTCondorThroughEvictionsAndCrashes(t *testing.T) {
	t.Parallel()
	pool := peertest.HTCondor(t)
	s := newSite(t, pool.Dir, "backend: htcondor\nmax_cores: 7\npilot: {cores: 2, memory: 1GiB, time: 2h, idle: 2s, notice: 500ms, program: "+pool.Dir+"/tess}", pool.Command)
	blows := []string{"condor_hold", "condor_vacate_job", "condor_rm"}
	s.survives(3, lister(t, pool, "condor_q", "-af", "ClusterId"), func(id string) {
		_ = pool.Command(blows[0], id).Run()
		blows = blows[1:]
	})
	s.amend("htcondor: {submit: [transfer_input_files = /no/such/file]}")
	task := s.Run("submit", "--memory", "100MB", "--", "true")
	s.start()
	s.awaitProblem("/no/such/file")
	if why := s.Run("why", task); !strings.Contains(why, "HTCondor holds it") {
		t.Errorf("why says: %s", why)
	}
}

// The API server is real. Its pods are run by a stand-in, as plain processes.
func TestATaskFinishesOnKubernetesThroughDeletionsAndCrashes(t *testing.T) {
	t.Parallel()
	server := peertest.Kubernetes(t)
	server.Kubelet()
	s := newSite(t, server.Dir, fmt.Sprintf(`backend: kubernetes
max_cores: 7
pilot: {cores: 2, memory: 1GiB, disk: 10GB, idle: 2s, notice: 500ms, program: %s/tess}
kubernetes: {server: %q, ca_file: %s, token_file: %s, namespace: tess, image: pilot, pod: {spec: {nodeName: here}}}`, server.Dir, server.Server, server.CAFile, server.TokenFile), plain)
	live := lister(t, server.Cluster, "kubectl", "-n", "tess", "get", "pods", "-o", "name", "--field-selector", "status.phase!=Succeeded,status.phase!=Failed")
	s.survives(3, live, func(pod string) { server.Kubectl("delete", pod, "--wait=false", "--ignore-not-found") })
	server.Kubectl("create", "quota", "lent", "--hard=pods=0")
	server.SetStatus("quota/lent", `{"hard": {"pods": 0}, "used": {"pods": 0}}`)
	task := s.Run("submit", "--memory", "100MB", "--", "true")
	s.start()
	s.awaitProblem("exceeded quota")
	server.Kubectl("delete", "quota/lent")
	s.Run("wait", task, "--timeout", "2m")
	s.Eventually("ended pods to be deleted", func() bool { return server.Kubectl("get", "pods", "-o", "name") == "" })
}

func TestAFactoryOfGPUsAsksForThemWhenAJobDoesAndShowsItsMetrics(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", nodetest.FreePorts(t, 1))
	s := newSite(t, t.TempDir(), "max_pilots: 9\nmetrics: "+address+`
backend: commands
pilot: {cores: 8, gpus: 2}
commands: {start: '[ $TESS_GPUS = 2 ]; grep -q -e "--gpus 2"', list: ':', stop: ':', lag: 1h}`, plain)
	s.Run("submit", "--count", "100", "--", "true")
	task := s.Run("submit", "--count", "6", "--gpus", "1", "--", "true")
	s.start()
	s.Eventually("why to name the pilots", func() bool { return strings.Contains(s.Run("why", task), "site r0-s0 has been asked for 3 pilots") })
	resp, err := http.Get("http://" + address + "/metrics")
	s.check(err)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	for _, want := range []string{`tess_factory_pilots{factory="commands",site="r0-s0",state="pending"} 3`, `tess_factory_failures{factory="commands",site="r0-s0"} 0`} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%s is not in:\n%s", want, text)
		}
	}
}

func TestAJobOfManyNodesOnRealSlurmKeepsThemAllUntilNoneHasWork(t *testing.T) {
	cluster := peertest.Slurm(t, 3)
	s := newSite(t, cluster.Dir, fmt.Sprintf(`backend: slurm
max_pilots: 4
pilot: {cores: 1, memory: 1GiB, disk: 10GB, scratch: %s/shared, time: 2h, idle: 2s, notice: 500ms}
slurm: {nodes: 3-4, min_time: 10m}`, cluster.Dir), cluster.Command)
	jobs := lister(t, cluster, "squeue", "--noheader", "--format=%i")
	hold := func(count int) (task string) {
		task = s.Run("submit", "--count", fmt.Sprint(count), "--memory", "100MB", "--", "sleep", "600")
		s.awaitRunning(task, count)
		return task
	}
	kill := s.start()
	first := hold(1)
	kill()
	time.Sleep(6 * time.Second) // for which two nodes are idle
	s.Run("cancel", hold(2))
	s.Run("submit", "--wait", "--count", "6", "--memory", "100MB", "--", "true")
	s.Run("cancel", first)
	s.Eventually("the orphaned job to end itself", func() bool { return len(jobs()) == 0 })
}

func TestOneTaskRunsOnRealSlurmAndHTCondorWithPilotsThatBringThemselves(t *testing.T) {
	slurm, condor, g := peertest.Slurm(t, 1), peertest.HTCondor(t), emptyGrid(t, 2)
	g.Run("admin", "release", "add", "new", gridtest.Build(t))
	g.Run("admin", "release", "set", "new")
	const config = "max_pilots: 2\npilot: {cores: 2, memory: 1GiB, time: 2h, idle: 1m, notice: 500ms"
	s := addSite(t, g, "r0-s0", slurm.Dir, "backend: slurm\n"+config+", program: auto, setup: export TMPDIR="+slurm.Dir+"}", slurm.Command)
	s.start()
	addSite(t, g, "r1-s0", condor.Dir, "backend: htcondor\n"+config+"}", condor.Command).start()
	// Without this, the quicker site could finish the task alone.
	first := g.Run("submit", "--count", "8", "--memory", "100MB", "--", "sleep", "600")
	s.awaitRunning(first, 8)
	for _, folder := range []string{slurm.Dir, condor.Dir + "/../execute/*"} {
		if builds, _ := filepath.Glob(folder + "/tess-builds-*/*/tess"); len(builds) == 0 {
			t.Errorf("no pilot has fetched a build into %s", folder)
		}
	}

	const jobs = 80
	task := g.Run("submit", "--count", fmt.Sprint(jobs), "--memory", "100MB", "--output", "out", "--", "sh", "-c", "sleep 0.5; echo job {job} > out")
	g.Run("cancel", first)
	g.Eventually("both sites to commit", func() bool {
		committed := g.Run("jobs", task, "--state", "committed", "--json")
		return strings.Contains(committed, `"r0"`) && strings.Contains(committed, `"r1"`)
	})
	condor.Stop()
	s.finishes(task, jobs)
	s.awaitProblem("site r1-s0 is failing: its pilots cannot be listed")
}

func TestATaskFinishesOnRealARCThroughKillsAndCrashes(t *testing.T) {
	t.Parallel()
	ce := peertest.ARC(t)
	s := newSite(t, ce.Dir, fmt.Sprintf(`backend: arc
max_cores: 7
pilot: {cores: 2, memory: 4GiB, time: 2h, idle: 5s, notice: 500ms, program: %s/tess, args: [--pin-cores, --network, grid-only]}
arc: {ce: %q, ca: %s, oauth: {token_url: %q, client_id: factory, secret_file: %s}}`, ce.Dir, ce.Address(), ce.CA, ce.TokenURL, ce.SecretFile), plain)
	s.survives(3, ce.Live, ce.Kill)
	s.start()
	s.Eventually("ended jobs to be cleaned", func() bool { return len(ce.Jobs()) == 0 })
}
