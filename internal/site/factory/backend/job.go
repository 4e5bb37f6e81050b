package backend

import (
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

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

	// The site's token is read from TokenFile on the worker, or else carried in the script.
	Token, TokenFile string

	Cores        int
	Memory, Disk int64         // 0 leaves it to the machine
	Time         time.Duration // 0 is no limit
}

// Log is the file for a pilot's output.
func (j Job) Log(name string) string { return filepath.Join(j.Logs, name+".log") }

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
	start := cmdline.Join([]string{j.Program, "pilot", "--join", join, "--name", name})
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
	setup := strings.TrimSpace(j.Setup)
	if j.Time > 0 && setup != "" {
		setup = fmt.Sprintf(timedSetup, setup, int64(math.Ceil(j.Time.Seconds())))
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
	return fmt.Sprintf("%s\n%s %s %s%s\n", strings.Join(lines, "\n"), launcher, start, cmdline.Join(append(words, j.Args...)), input)
}

// redacted is the job as it may be shown.
func (j Job) redacted() Job {
	j.Token = "(the site's token)"
	return j
}

func minutes(d time.Duration) string { return fmt.Sprint(int64((d + time.Minute - 1) / time.Minute)) }
