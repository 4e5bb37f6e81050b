package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/client"
	"example.org/tess/internal/syntax/condor"
)

// readCondorFile turns an HTCondor submit file into listed jobs, and notes what works differently.
// What the flags in given say replaces what the file says.
func readCondorFile(name string, given *taskOptions) (o *taskOptions, notes []string, err error) {
	if err := checkCondorFlags(given); err != nil {
		return nil, nil, err
	}
	dir, err := filepath.Abs(".")
	if err != nil {
		return nil, nil, err
	}
	file, err := condor.Read(name, dir)
	if err != nil {
		return nil, nil, err
	}
	sent, err := sentAtTop(given.Send)
	if err != nil {
		return nil, nil, err
	}
	plan, err := file.Plan(dir, condor.Options{Env: given.Env, Sent: sent, Image: given.Image != ""})
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	o = &taskOptions{Name: file.Name, Image: file.Jobs[0].Image, Command: condor.Command(), Output: list{condor.Output}}
	o.Deliver = file.Jobs[0].Destination
	for _, name := range slices.Sorted(maps.Keys(plan.Data)) {
		o.files = append(o.files, client.File{Name: name, Data: []byte(plan.Data[name])})
	}
	for _, name := range slices.Sorted(maps.Keys(plan.Send)) {
		o.files = append(o.files, client.File{Name: name, Path: plan.Send[name]})
	}
	for i, job := range file.Jobs {
		if job.Image != o.Image && given.Image == "" {
			return nil, nil, errors.New("container_image differs between jobs, and a task has one image: use a submit file for each")
		}
		if job.Destination != o.Deliver && given.Deliver == "" {
			return nil, nil, errors.New("output_destination differs between jobs: name one folder, in which each job gets a folder of its number")
		}
		o.Jobs = append(o.Jobs, jobOptions{Args: words{plan.Scripts[i]}, needOptions: needOptions{
			Cores: ownNeed(given.Cores, job.Cores), Memory: ownNeed(given.Memory, job.Memory), Disk: ownNeed(given.Disk, job.Disk),
			GPUs: ownNeed(given.GPUs, job.GPUs), Time: ownNeed(given.Time, job.Time), Arch: ownNeed(given.Arch, job.Arch),
		}})
	}
	if o.Deliver != "" {
		file.Notes = append(file.Notes, "output_destination: the grid copies the files there as jobs commit, into JOB/"+condor.Output)
	}
	return o, append(file.Notes, "tess get TASK DIR puts what HTCondor would bring back in DIR/JOB/"+condor.Output), nil
}

// ownNeed is a job's own need, or nothing if a flag gives one for the whole task.
func ownNeed[T comparable](flag, own T) (none T) {
	if flag == none {
		return own
	}
	return none
}

// checkCondorFlags refuses the flags that cannot reach the program of a submit file.
func checkCondorFlags(given *taskOptions) error {
	switch {
	case len(given.Command) > 0 || len(given.Dataset) > 0 || given.Count > 0:
		return errors.New("a submit file has its own command and jobs, so --condor takes no command, --dataset or --count")
	case len(given.Each) > 0:
		return errors.New("a submit file has no placeholders for --each to fill: list the values in its queue statement, as in queue syst in (up, down)")
	case given.Checkpoint != "" || given.StayUp:
		return errors.New("the jobs of a submit file cannot save, so --condor takes no --checkpoint or --stay-up: submit the program itself, with --send")
	}
	for _, pattern := range given.Output {
		top, _, _ := strings.Cut(path.Clean(pattern), "/")
		if fits, _ := path.Match(top, condor.Output); !fits {
			return fmt.Errorf("--output %s cannot match: a submit file names what to keep under transfer_output_files", pattern)
		}
	}
	_, err := given.Env.byName("env")
	return err
}

// sentAtTop gives the local path for each name that --send takes at the top of a job's directory.
func sentAtTop(paths []string) (map[string]string, error) {
	sent := map[string]string{}
	for _, local := range paths {
		if name := filepath.Base(local); name != "." && name != ".." {
			sent[name] = local
			continue
		}
		children, err := os.ReadDir(local)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			sent[child.Name()] = local + "/" + child.Name()
		}
	}
	return sent, nil
}
