package backend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/factory/backend/peertest"
	"example.org/tess/internal/syntax/units"
)

// standIns puts scripts first on PATH. Each notes its arguments in the file that is returned.
func standIns(t *testing.T, scripts map[string]string) (notes string) {
	bin := t.TempDir()
	for name, script := range scripts {
		check(t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\ncd "+bin+"\necho "+name+` "$*" >>notes`+"\n"+script), 0o755))
	}
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	return bin + "/notes"
}

func TestEverySlurmCommandGoesToTheClusterOfTheOptions(t *testing.T) {
	for _, options := range []string{"--clusters=far", "--cluster=far", "--clusters far", "-Mfar", "-M near -M far --cluster-constraint=x"} {
		notes := standIns(t, map[string]string{"sbatch": "cat >/dev/null", "squeue": "echo CLUSTER: far; echo '7 RUNNING tess-a-1 None|1'", "scancel": "", "sinfo": ""})
		s := Slurm{Job{Prefix: "tess-a-", Disk: 1 << 30}, SlurmConfig{Options: strings.Fields(options)}}
		check(t, s.Start(t.Context(), "tess-a-1"), s.Stop(t.Context(), awaitListed(t, s, "tess-a-1", "running")))
		contains(t, awaitFile(t, notes), "sinfo --clusters=far ", "squeue --clusters=far ", "scancel --clusters=far ")
	}
}

func TestAUsedUpAllocationIsALastingReasonAndABusyOneIsNot(t *testing.T) {
	for reason, want := range map[string]bool{
		"AssocGrpBillingMinutes": true, "QOSGrpCPUMinutesLimit": true, "AssocGrpWallLimit": true,
		"AssocGrpCPURunMinutesLimit": false, "AssocGrpCpuLimit": false, "Priority": false,
	} {
		if lasting(reason) != want {
			t.Errorf("%s is lasting: %t", reason, !want)
		}
	}
}

func TestRealSlurmFitsAJobOfManyNodesToAHole(t *testing.T) {
	cluster := peertest.Slurm(t, 4, "TmpDisk=2048")
	cluster.Expose("sbatch", "squeue", "scancel", "sinfo")
	// Three nodes are free for half an hour, until a job that waits for all four can start.
	cluster.Run("sbatch", "--exclusive", "--time=30", "--output=/dev/null", "--wrap=echo >began; exec sleep 600")
	awaitFile(t, cluster.Dir+"/began")
	cluster.Run("sbatch", "--exclusive", "--nodes=4", "--time=600", "--output=/dev/null", "--wrap=true")
	waittest.Until(t, "Slurm to plan it", func() bool { return strings.Contains(cluster.Run("squeue", "--format=%Y"), "n[1-4]") })
	job := newJob(t, cluster.Dir)
	job.Disk, job.GPUs, job.Setup = 1<<30, 2, `echo "on $SLURMD_NODENAME"`
	b := Backfill{Slurm: Slurm{job, SlurmConfig{Nodes: NodeRange{2, 4}, MinTime: units.Duration(10 * time.Minute)}}}
	if text := b.Describe("tess-a-1"); strings.Contains(text, token) {
		t.Errorf("the description has the token:\n%s", text)
	}
	names, err := b.StartBatch(t.Context(), "tess-a-1", 4)
	check(t, err)
	awaitListed(t, b, names[0], "running")
	pilots, err := b.List(t.Context())
	if limit := cluster.Run("squeue", "--noheader", "--name="+pilots[0].ID, "--format=%l"); len(pilots) != 3 || limit < "25:00" || limit > "31:00" {
		t.Fatalf("in a hole of 3 nodes and 30 minutes, the job has the time %s and the pilots %v: %v", limit, pilots, err)
	}
	nodes := map[string]bool{}
	for _, name := range names[:3] {
		contains(t, awaitFile(t, cluster.Dir+"/"+name+".began"), token, awkward, "end=1", "gpus=0,1")
		nodes[awaitFile(t, job.Log(name))] = true
	}
	if len(nodes) != 3 {
		t.Errorf("the pilots' logs say %v", nodes)
	}
	cluster.Run("scontrol", "update", "NodeName=n4", "State=DOWN", "Reason=broken")
	awaitListed(t, b, names[1], "running")
	check(t, b.Stop(t.Context(), pilots[0]))
	awaitFile(t, cluster.Dir+"/"+names[0]+".noticed")
	awaitFile(t, cluster.Dir+"/"+names[1]+".noticed")
}

func TestAJobIsSizedForTheHoleWithTheMostNodeHours(t *testing.T) {
	b := Backfill{Slurm: Slurm{Job{Prefix: "tess-a-", Time: 6 * time.Hour}, SlurmConfig{Nodes: NodeRange{2, 100}, MinTime: units.Duration(10 * time.Minute)}}}
	notes := standIns(t, map[string]string{
		"sbatch": "cat >/dev/null",
		"sinfo":  `for n in r1n08 r1n09 r1n10 r2n08 r2n09 r2n10 secret; do echo "main* $n planned"; done; echo 'main* free idle'; echo 'main* off drained'; echo 'other x idle'`,
		"squeue": `now=$(date +%s); echo N/A '(null)'; echo $((now + 23*60 + 50)) 'r2n[08-10]'; echo $((now + 123*60 + 50)) 'busy,r[1,2]n[08-10]'
echo '1 PENDING tess-a-old.upto3.by1000 Priority|2'; echo "2 PENDING tess-a-new.upto3.by$((now + 100)) Priority|2"`,
	})
	_, err := b.StartBatch(t.Context(), "tess-a-1", 100)
	check(t, err)
	contains(t, awaitFile(t, notes), "--time-min=120 --job-name=tess-a-1.upto100.by")
	awaitListed(t, b, "tess-a-old.2", "Missed:true")
	awaitListed(t, b, "tess-a-new.2", "Missed:false")
}

func TestASuspendedJobCountsAsTheNodesThatItHas(t *testing.T) {
	for state, want := range map[string]int{"PENDING": 4, "RUNNING": 2, "SUSPENDED": 2, "STOPPED": 2} {
		standIns(t, map[string]string{"squeue": "echo '1 " + state + " tess-a-b.upto4 None|2'"})
		if pilots, err := (Slurm{Job: Job{Prefix: "tess-a-"}}).List(t.Context()); err != nil || len(pilots) != want {
			t.Errorf("%s: got %v, %v", state, pilots, err)
		}
	}
}
