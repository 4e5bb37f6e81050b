package backend

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The stand-ins print what the systems' manuals and OpenPBS's source say that they do.
func TestPresetsAgainstStandIns(t *testing.T) {
	for preset, c := range map[string]struct {
		programs, empty, down map[string]string
		asked, listed         []string
	}{
		"pbs": {
			programs: map[string]string{"qsub": "cat >>notes", "qdel": "", "qselect": "echo 1.pbs", "qstat": `
job() { printf 'Job Id: %s.pbs\n    Job_Name = tess-a-%s\n    job_state = %s\n    comment = %s\n\n' $1 $1 $2 "$3"; }
[ $# = 2 ] || exit 153
job 1 R 'Job run'; job 2 Q 'Not Running: Insufficient amount of resource: ncpus'; job 3 Q 'Can Never Run: ngpus (R: 2 A: 0 T: 0)'; job 4 H 'job held'; job 5 F done; job 6 S 'Job run'`},
			empty: map[string]string{"qselect": "", "qdel": "exit 153"}, down: map[string]string{"qselect": "exit 1"},
			asked:  []string{"qsub -l select=1:ncpus=8:mem=1024mb:ngpus=2 ", "-l walltime=3600 -q long one -N tess-a-1\n#!/bin/sh", "qdel 1.pbs"},
			listed: []string{"running//", "pending/Not Running: Insufficient amount of resource: ncpus/", "pending//Can Never Run: ngpus (R: 2 A: 0 T: 0)", "pending//job held", "running/it is suspended/"},
		},
		"lsf": {
			programs: map[string]string{"bsub": "cat >>notes", "bkill": "", "bjobs": `[ "$3" != stat ] || exec echo RUN
printf 'tess-a-%s\n' '1 RUN 1 -' '2 PEND 2 Not enough job slots' '3 PSUSP 3 -' '4 EXIT 4 -' '5 SSUSP 5 -' '6 UNKWN 6 -' '7 ZOMBI 7 -' '8 PROV 8 -'`},
			empty: map[string]string{"bjobs": `[ "$3" != stat ] || exec echo DONE; echo No unfinished job found >&2; exit 255`, "bkill": "exit 255"},
			down:  map[string]string{"bjobs": "echo LSF is down >&2; exit 255"},
			asked: []string{"bsub -n 8 -R span[hosts=1] rusage[mem=1024MB/host:tmp=2048MB/host] ",
				"-W 60 -gpu num=2:j_exclusive=yes -M 1024MB -q long one -J tess-a-1\n#!/bin/sh", "bkill -s TERM 1"},
			listed: []string{"running//", "pending/Not enough job slots/", "pending//it is held", "running/it is suspended/", "running/it is unreachable/", "pending/its state is PROV/"},
		},
	} {
		t.Run(preset, func(t *testing.T) {
			notes := standIns(t, c.programs)
			b := Commands{Job{Prefix: "tess-a-", Cores: 8, GPUs: 2, Memory: 1 << 30, Disk: 2 << 30, Time: time.Hour}, CommandsConfig{Preset: preset, Options: []string{"-q", "long one"}}}
			b.Config.ApplyPreset()
			pilots, err := b.List(t.Context())
			var listed []string
			for _, p := range pilots {
				listed = append(listed, fmt.Sprint(p.State, "/", p.Waits, "/", p.Stuck))
			}
			if fmt.Sprint(listed) != fmt.Sprint(c.listed) {
				t.Fatalf("it lists %q: %v", listed, err)
			}
			check(t, b.Start(t.Context(), "tess-a-1"), b.Stop(t.Context(), pilots[0]))
			contains(t, awaitFile(t, notes), c.asked...)
			standIns(t, c.empty)
			check(t, b.Stop(t.Context(), pilots[0]))
			if pilots, err := b.List(t.Context()); err != nil || len(pilots) > 0 {
				t.Errorf("an empty queue gave %v, %v", pilots, err)
			}
			standIns(t, c.down)
			if _, err := b.List(t.Context()); err == nil {
				t.Error("a server that is down passes for an empty queue")
			}
		})
	}
}

func TestEveryPBSCommandGoesToTheServerOfTheOptions(t *testing.T) {
	for _, options := range []string{"-q workq@far", "-qworkq@far", "-q @far", "-q workq@near -M me@home -q workq@far -M me@home"} {
		notes := standIns(t, map[string]string{"qdel": "exit 153", "qselect": `[ "$3" = -N ] || echo 1.pbs`,
			"qstat": `[ "$3" = @far ] || exit 153; printf 'Job Id: 1.pbs\n Job_Name = tess-a-1\n job_state = Q\n'`})
		b := Commands{Job{Prefix: "tess-a-"}, CommandsConfig{Preset: "pbs", Options: strings.Fields(options)}}
		b.Config.ApplyPreset()
		pilots, err := b.List(t.Context())
		if len(pilots) != 1 {
			t.Fatalf("with %s it lists %v: %v", options, pilots, err)
		}
		check(t, b.Stop(t.Context(), pilots[0]))
		contains(t, awaitFile(t, notes), "qselect -q @far -u ", "qstat -f -w 1.pbs@far", "qdel 1.pbs@far", "qselect -q @far -N tess-a-1")
	}
}

func TestASuspendedPilotHasStartedAndSaysWhyItIsIdle(t *testing.T) {
	standIns(t, map[string]string{"squeue": "echo '7 SUSPENDED tess-a-1 None|1'", "condor_q": `echo '[{"TessPilot": "tess-a-1", "JobStatus": 7}]'`})
	job := Job{Prefix: "tess-a-"}
	for _, b := range []Backend{Slurm{Job: job}, HTCondor{Job: job}} {
		if pilots, err := b.List(t.Context()); len(pilots) != 1 || pilots[0].State != Running || !strings.Contains(strings.ToLower(pilots[0].Waits), "suspended") {
			t.Errorf("%T lists %+v: %v", b, pilots, err)
		}
	}
}
