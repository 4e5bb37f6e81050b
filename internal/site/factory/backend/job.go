package backend

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/site/fetch"
	"example.org/tess/internal/syntax/cmdline"
)

// Job is what each of a factory's pilots is to be.
type Job struct {
	// FactoryPaths are those that Args hide, and that a worker need not have.
	FactoryPaths []string

	Prefix  string // of every pilot's name, and of nothing else in the back end
	Logs    string // the folder for pilots' output, where the back end can put it there
	Program string // tess, on the worker
	Args    []string
	Setup   string // shell commands that run first
	// Fetch, if set, returns the commands that run next, and bring fetch.Program in place of Program. They change with the site's release.
	Fetch func(redacted bool) string

	// The site's token is read from TokenFile on the worker, or else carried in the script.
	Token, TokenFile string
	// Matchmakers, if set, returns the addresses of those that the token does not name.
	Matchmakers func() []string

	Cores, GPUs  int
	Memory, Disk int64         // 0 leaves it to the machine
	Time         time.Duration // 0 is no limit
	Notice       time.Duration
	// PerHour, if set, is the price that the pilot tells the grid, since its factory may be down by then.
	PerHour *float64
	// OwnScratch means that Args name the jobs' folder, so the back end is not to provide Disk.
	OwnScratch bool

	shown bool // to a person, and so without secrets
}

// Log is the file for a pilot's output.
func (j Job) Log(name string) string { return j.file(name, ".log") }

func (j Job) file(name, suffix string) string { return filepath.Join(j.Logs, name+suffix) }

// sweepFiles removes the files of a kind whose pilot, or batch, is not listed.
func (j Job) sweepFiles(suffix string, listed []Pilot) error {
	live := map[string]bool{}
	for _, p := range listed {
		live[Batch(p.Name)] = true
	}
	entries, err := os.ReadDir(j.Logs)
	for _, e := range entries {
		if name, ok := strings.CutSuffix(e.Name(), suffix); ok && strings.HasPrefix(name, j.Prefix) && !live[name] {
			err = errors.Join(err, os.Remove(j.file(name, suffix)))
		}
	}
	return err
}

// timedSetup takes the time of a setup off the pilot's, since the machine's has begun. A setup may set the clock.
const timedSetup = `IFS=. read -r tess_began tess_rest </proc/uptime
%s
IFS=. read -r tess_now tess_rest </proc/uptime
tess_left=$((%d + tess_began - tess_now))
[ "$tess_left" -gt 0 ] || { echo "pilot.setup took all of pilot.time" >&2; exit 1; }`

// script is a shell script that ends by running the pilot after the words of launcher.
// For a name that ends in batchMark, the preamble must set $member. The token goes to its standard input, so it is in no process list and no file on the worker.
func (j Job) script(name, preamble, launcher string) string {
	join, input := "@"+j.TokenFile, ""
	if j.TokenFile == "" {
		join, input = "@/dev/stdin", " <<'TOKEN'\n"+j.Token+"\nTOKEN"
	}
	program, setup := cmdline.Join([]string{j.Program}), strings.TrimSpace(j.Setup)
	if j.Fetch != nil {
		program, setup = fetch.Program, strings.TrimSpace(setup+"\n"+j.Fetch(j.shown))
	}
	start := program + " " + cmdline.Join([]string{"pilot", "--join", join, "--name", name})
	if strings.HasSuffix(name, batchMark) {
		start += `"$member"`
	}
	words := []string{"--slots", strconv.Itoa(j.Cores)}
	if j.Memory > 0 {
		words = append(words, "--memory", strconv.FormatInt(j.Memory, 10)+"B")
	}
	if j.Disk > 0 {
		words = append(words, "--disk", strconv.FormatInt(j.Disk, 10)+"B")
	}
	if j.GPUs > 0 {
		words = append(words, "--gpus", strconv.Itoa(j.GPUs))
	}
	if j.Time > 0 && setup != "" {
		setup = fmt.Sprintf(timedSetup, setup, seconds(j.Time))
		start += ` --lifetime "${tess_left}s"`
	} else if j.Time > 0 {
		words = append(words, "--lifetime", j.Time.String())
	}
	lines := []string{"#!/bin/sh", "set -e"}
	for _, part := range []string{preamble, setup} {
		if part != "" {
			lines = append(lines, part)
		}
	}
	if len(j.FactoryPaths) > 0 { // a pilot of an earlier release would refuse a flag
		lines = append(lines, "export TESS_FACTORY_PATHS="+cmdline.Join([]string{strings.Join(j.FactoryPaths, ":")}))
	}
	if j.PerHour != nil {
		lines = append(lines, fmt.Sprint("export TESS_FACTORY_PRICE=", *j.PerHour))
	}
	if j.Matchmakers != nil && len(j.Matchmakers()) > 0 {
		lines = append(lines, "export TESS_FACTORY_MATCHMAKERS="+cmdline.Quote(strings.Join(j.Matchmakers(), " ")))
	}
	return fmt.Sprintf("%s\n%s %s %s%s\n", strings.Join(lines, "\n"), launcher, start, cmdline.Join(append(words, j.Args...)), input)
}

// ownGPUs is a preamble for a machine or container that has only the pilot's devices, and does not name them.
func (j Job) ownGPUs() string {
	if j.GPUs == 0 {
		return ""
	}
	numbers := make([]string, j.GPUs)
	for i := range numbers {
		numbers[i] = strconv.Itoa(i)
	}
	return `export CUDA_VISIBLE_DEVICES="${CUDA_VISIBLE_DEVICES-` + strings.Join(numbers, ",") + `}"`
}

// piped is a script as a shell may read it from its standard input. It runs nothing before it has the whole.
func piped(script string) string { return "{\n" + script + "} </dev/null\n" }

// neededDisk is what the back end must provide.
func (j Job) neededDisk() int64 {
	if j.OwnScratch {
		return 0
	}
	return j.Disk
}

// roomyDisk is that, where nothing else makes room for idle software and the pilot's own program.
func (j Job) roomyDisk() int64 { return j.neededDisk() / 4 * 5 }

// redacted is the job as it may be shown.
func (j Job) redacted() Job {
	j.Token, j.shown = "(the site's token)", true
	return j
}

func minutes(d time.Duration) string { return fmt.Sprint(int64((d + time.Minute - 1) / time.Minute)) }

func seconds(d time.Duration) int64 { return int64((d + time.Second - 1) / time.Second) }

func mebibytes(bytes int64) int64 { return (bytes + 1<<20 - 1) >> 20 }
