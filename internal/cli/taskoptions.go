package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/pflag"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/condor"
	"example.org/tess/internal/syntax/units"
)

// needOptions is what one job needs. Each YAML key is also the name of a flag.
type needOptions struct {
	Cores    uint32         `yaml:"cores"`
	GPUs     uint32         `yaml:"gpus"`
	Memory   units.Size     `yaml:"memory"`
	Disk     units.Size     `yaml:"disk"`
	Time     units.Duration `yaml:"time"`
	Estimate units.Duration `yaml:"estimate"`
	Require  list           `yaml:"require"`
	CVMFS    list           `yaml:"cvmfs"`
	Arch     string         `yaml:"arch"`
	Site     list           `yaml:"site"`
}

// taskOptions is a task as the user gives it, by flags or in a file.
type taskOptions struct {
	needOptions   `yaml:",inline"`
	chainOptions  `yaml:",inline"`
	keepOptions   `yaml:",inline"`
	secondOptions `yaml:",inline"`

	Name         string         `yaml:"name"`
	Key          string         `yaml:"key"`
	Command      words          `yaml:"command"`
	Dataset      list           `yaml:"dataset"`
	FilesPerJob  uint32         `yaml:"files-per-job"`
	SizePerJob   units.Size     `yaml:"size-per-job"`
	Count        uint32         `yaml:"count"`
	Jobs         []jobOptions   `yaml:"jobs"`
	Each         sweeps         `yaml:"each"`
	MaxJobs      uint32         `yaml:"max-jobs"`
	Send         list           `yaml:"send"`
	Image        string         `yaml:"image"`
	Software     string         `yaml:"software"`
	Output       list           `yaml:"output"`
	DiscardFiles bool           `yaml:"discard-files"`
	Env          settings       `yaml:"env"`
	Text         list           `yaml:"text"`
	Stream       streamForm     `yaml:"stream"`
	WholeReads   bool           `yaml:"whole-reads"`
	Columns      list           `yaml:"columns"`
	Slices       uint32         `yaml:"slices"`
	Entries      string         `yaml:"entries"`
	PerStep      uint64         `yaml:"entries-per-step"`
	SeedsPerFile uint32         `yaml:"seeds-per-file"`
	AlsoRead     list           `yaml:"also-read"`
	Sample       string         `yaml:"sample"`
	Preview      bool           `yaml:"preview"`
	StayUp       bool           `yaml:"stay-up"`
	Starter      words          `yaml:"starter"`
	HoldSlots    uint32         `yaml:"hold-slots"`
	HoldFor      units.Duration `yaml:"hold-for"`
	Merge        words          `yaml:"merge"`
	KeepSteps    bool           `yaml:"keep-steps"`
	Checkpoint   string         `yaml:"checkpoint"`
	SaveEvery    units.Duration `yaml:"save-every"`
	SaveSignal   string         `yaml:"save-signal"`
	AutoSave     bool           `yaml:"auto-save"`
	Priority     int32          `yaml:"priority"`
	Reuse        bool           `yaml:"reuse"`
	NoJobNumber  bool           `yaml:"no-job-number"`
	NoHold       bool           `yaml:"no-hold"`
	Private      bool           `yaml:"private"`

	files    []client.File // to send, under names that are settled
	folder   string        // of the task file, up to its last slash
	fileSend list          // what the task file sends, relative to that
}

// jobOptions is a job listed in a task file.
type jobOptions struct {
	needOptions `yaml:",inline"`

	Inputs list     `yaml:"inputs"`
	Args   words    `yaml:"args"`
	Env    settings `yaml:"env"`
	Labels settings `yaml:"labels"`
}

// addFlags adds the flags for needs, and with defaults says what they are when not given.
func (o *needOptions) addFlags(f *pflag.FlagSet, defaults bool) {
	say := func(usage, value string) string {
		if defaults {
			return usage + " (default " + value + ")"
		}
		return usage
	}
	f.Uint32Var(&o.Cores, "cores", 0, say("`N` cores for one job", "1"))
	f.Uint32Var(&o.GPUs, "gpus", 0, say("`N` GPUs for one job, which no other job shares", "none"))
	f.Var(&o.Memory, "memory", say("memory for one job, a `SIZE` such as 4GB or 4GiB", "1GiB a core"))
	f.Var(&o.Disk, "disk", say("scratch `SIZE` for one job; room for its inputs is added", "1GiB"))
	f.Var(&o.Time, "time", say("the longest `TIME` of a job's first try, such as 90m; it doubles for each try after one that ran out of it", "no limit"))
	f.Var(&o.Estimate, "estimate", say("your guess of one job's run `TIME`; it helps long jobs start early, and is no limit", "learned"))
	f.Var(&o.Require, "require", "run only on machines with this `TAG`; may repeat")
	f.Var(&o.Site, "site", "run only on pilots that have the token of site `NAME`; may repeat, for any of several")
	f.Var(&o.CVMFS, "cvmfs", "run only where /cvmfs/`REPO` is, and mount it; may repeat")
	f.StringVar(&o.Arch, "arch", "", say("run only on this `CPU`: amd64, arm64, ppc64le, or any", "that of the binaries or image sent, else any"))
}

func (o *taskOptions) addSoftwareFlags(f *pflag.FlagSet) {
	f.Var(&o.Send, "send", fmt.Sprintf("put this file or folder in each step's directory, under the last element of its `PATH`; may repeat (at most %s in %d files)",
		units.Size(client.MaxSendBytes), client.MaxSendFiles))
	f.StringVar(&o.Image, "image", "", fmt.Sprintf("run in this Apptainer file or root directory, a `PATH` here (at most %s) or under /cvmfs", units.Size(client.MaxImageBytes)))
	f.StringVar(&o.Software, "software", "", "show the job this `NAME` or NAME@VERSION of tess software add, with its bin first on PATH")
	f.Var((*list)(&o.Env), "env", "set `K=V` for the program; may repeat")
	f.Var(&o.Text, "text", "leave this `NAME` in braces as it is, though it looks like a placeholder; may repeat")
	o.needOptions.addFlags(f, true)
	o.keepOptions.addFlags(f)
	f.StringVar(&o.Name, "name", "", "a `LABEL` for listings")
	f.StringVar(&o.Key, "key", "", "the same `KEY` and task return the first id instead of running twice (default: made up)")
}

func (o *taskOptions) addFlags(f *pflag.FlagSet) {
	f.Var(&o.Dataset, "dataset", "run over the files of dataset `NAME` or NAME@VERSION; may repeat, and a job never mixes datasets")
	o.chainOptions.addFlags(f)
	o.secondOptions.addFlags(f)
	f.Uint32Var(&o.FilesPerJob, "files-per-job", 0, "give each job `N` files, in name order (default 1)")
	f.Var(&o.SizePerJob, "size-per-job", "give each job files of about this `SIZE` in all")
	f.Uint32Var(&o.Count, "count", 0, "run `N` jobs with no input (default 1)")
	f.Var(&o.Each, "each", "run every job once for each value in `NAME=A,B,C`, which fills {NAME}; may repeat")
	f.Uint32Var(&o.MaxJobs, "max-jobs", 0, "run only the first `N` jobs (default all)")
	f.Var(&o.Output, "output", "keep the files that match this `GLOB`, and fail if there are none; ** is any depth; may repeat (default: every new file)")
	f.BoolVar(&o.DiscardFiles, "discard-files", false, "without --output, keep only stdout and stderr")
	f.VarPF(&o.Stream, "stream", "", "fetch only what is read, of inputs in this `FORM`: file for paths, root for root:// URLs, or http").NoOptDefVal = "http"
	f.BoolVar(&o.WholeReads, "whole-reads", false, "with --stream=http, fail a job that leaves any response before its end, as after a timeout of its own")
	f.Var(&o.Columns, "columns", "stage only these `NAMES` or patterns of the --entries tree, or of Events, as in nMuon,Muon_*; a hint; without --stream, paths fetch what is read, and a job that waits for them runs again on copies (default: learned, with --stream)")
	f.Uint32Var(&o.Slices, "slices", 0, "run the program `N` times where it would run once, with {slice} and {slices}")
	f.StringVar(&o.Entries, "entries", "", "make steps of ranges of this `TREE`'s entries in each ROOT file, from {first} up to but excluding {last}")
	f.Uint32Var(&o.SeedsPerFile, "seeds-per-file", 0, fmt.Sprintf("with --entries and {seed}: set aside `N` seeds for each file, which can then have so many ranges (default %d)", api.DefaultSeedsPerFile))
	f.Uint64Var(&o.PerStep, "entries-per-step", 0, fmt.Sprintf("give each range `N` entries, in at most %d ranges a file (default: as many as last about --save-every)", api.EntrySteps))
	f.Var(&o.AlsoRead, "also-read", "with --entries, let every range read the file's objects or folders of these `NAMES` or patterns, as in Runs,meta/*; may repeat (default: only the first range may, since each would count them)")
	f.StringVar(&o.Sample, "sample", "", "with --entries, run only this `SHARE` of each file, such as 1%: always the same entries, in up to 8 stretches (default all)")
	f.BoolVar(&o.Preview, "preview", false, "with --entries, begin with short ranges, spread over the datasets and files, so that tess partial soon has a fair picture")
	f.BoolVar(&o.StayUp, "stay-up", false, "start the program once, and let it ask for one step after another, as tess.steps() does in Python")
	f.Var(&o.Starter, "starter", "have this `CMD` fork the programs, so that its imports are done once; the Python package sets it")
	f.Uint32Var(&o.HoldSlots, "hold-slots", 0, fmt.Sprintf("hold up to `N` of the slots that its jobs leave, at most %d, for your next task with this flag; they count against your share (default none)", api.MostHeldSlots))
	f.Var(&o.HoldFor, "hold-for", "give a held slot back once it has been idle for this `TIME`, of at most 1h (default 0, which gives back those that you hold)")
	f.Var(&o.Merge, "merge", "join the steps' outputs with this `CMD`, run once for each output, with {output} and {parts}")
	f.BoolVar(&o.KeepSteps, "keep-steps", false, "keep each step's outputs in step-K/ instead of merging them")
	f.StringVar(&o.Checkpoint, "checkpoint", "", "on SIGTERM the program saves its state at this `PATH` and exits 85, and is started again")
	f.Var(&o.SaveEvery, "save-every", "the `TIME` between checkpoints, or of a step of --entries (default 5m)")
	f.StringVar(&o.SaveSignal, "save-signal", "", "at each interval send `SIG` (HUP, INT, USR1 or USR2) instead; the program renames a new file onto the checkpoint and runs on")
	f.BoolVar(&o.AutoSave, "auto-save", false, "save the running program's memory and files now and then, and go on from there after a reclaim; it needs no code for that")
	f.Int32Var(&o.Priority, "priority", 0, fmt.Sprintf("run before your tasks whose `N` is lower, from -%d to %[1]d; other users lose nothing", api.MaxPriority))
	f.BoolVar(&o.Reuse, "reuse", false, "do not run steps again that a committed job has run with the same program, files, software and input; only for a program that repeats")
	f.BoolVar(&o.NoJobNumber, "no-job-number", false, "with --reuse: do not tell programs their job's number, so that steps are reused even if files fall into other jobs")
	f.BoolVar(&o.NoHold, "no-hold", false, "do not hold the task when its first jobs all fail alike")
	f.BoolVar(&o.Private, "private", false, "hide the task and its outputs from your groups")
	o.addSoftwareFlags(f)
}

// dropsRequired reports whether --require was given with only such tags as --arch and --site make. It replaces the task's all the same.
func (o *needOptions) dropsRequired() bool {
	return len(o.Require) > 0 && !slices.ContainsFunc(o.Require, api.IsPlainTag)
}

func (o *needOptions) needs() (*api.Needs, error) {
	for i, size := range []units.Size{o.Memory, o.Disk} {
		if size > 0 && size < units.MB {
			return nil, fmt.Errorf("%s of %d bytes is too little for any job: add a unit, as in 4GB", []string{"memory", "disk"}[i], size)
		}
	}
	tags := slices.Clone(o.Require)
	if len(o.Site) > 0 {
		tags = append(tags, api.SitesTag(strings.Split(strings.Join(o.Site, ","), ",")))
	}
	for _, repo := range o.CVMFS {
		tags = append(tags, api.CVMFSTag+strings.Trim(strings.TrimPrefix(repo, "/cvmfs/"), "/"))
	}
	if o.Arch != "" {
		arch := strings.NewReplacer("x86_64", "amd64", "aarch64", "arm64").Replace(strings.ToLower(o.Arch))
		if !slices.Contains([]string{"amd64", "arm64", "ppc64le", "riscv64", "any"}, arch) {
			return nil, fmt.Errorf("unknown architecture %q: it may be amd64, arm64, ppc64le, riscv64 or any", o.Arch)
		}
		tags = append(tags, api.ArchTag+arch)
	}
	slices.Sort(tags)
	tags = slices.Compact(tags)
	if len(tags) == 0 && o.Cores == 0 && o.GPUs == 0 && o.Memory == 0 && o.Disk == 0 && o.Time == 0 && o.Estimate == 0 {
		return nil, nil
	}
	return &api.Needs{
		Resources: &api.Resources{Cores: o.Cores, Gpus: o.GPUs, MemoryBytes: int64(o.Memory), DiskBytes: int64(o.Disk)},
		TimeS:     o.Time.Std().Seconds(),
		EstimateS: o.Estimate.Std().Seconds(),
		Tags:      tags,
	}, nil
}

// submission checks what only this machine can check, and leaves the rules of a task to the grid.
func (o *taskOptions) submission() (client.Submission, error) {
	if rest, ok := strings.CutPrefix(o.Image, "/cvmfs/"); ok {
		repo, _, _ := strings.Cut(rest, "/")
		o.CVMFS = append(o.CVMFS, repo)
	}
	needs, needsErr := o.needs()
	env, envErr := o.Env.byName("env")
	sample, sampleErr := parseSample(o.Sample)
	spec := &api.TaskSpec{
		Name: o.Name, Software: o.Software, Needs: needs, Datasets: o.Dataset, FilesPerJob: o.FilesPerJob, SizePerJob: int64(o.SizePerJob),
		Count: o.Count, Each: o.Each, MaxJobs: o.MaxJobs, NoHold: o.NoHold, Reuse: o.Reuse, NoJobNumber: o.NoJobNumber, Private: o.Private, Priority: o.Priority, Keeping: o.keeping(),
		Program: &api.Program{
			Command: o.Command, Env: env, Outputs: o.Output, DiscardFiles: o.DiscardFiles, Slices: o.Slices, Merge: o.Merge,
			KeepSteps: o.KeepSteps, Checkpoint: o.Checkpoint, SaveEveryS: o.SaveEvery.Std().Seconds(),
			Entries: o.Entries, EntriesPerStep: o.PerStep, SeedsPerFile: o.SeedsPerFile, StayUp: o.StayUp, Sample: sample, Preview: o.Preview, WholeReads: o.WholeReads,
			SaveSignal: strings.TrimPrefix(strings.ToUpper(o.SaveSignal), "SIG"), AutoSave: o.AutoSave,
		},
	}
	if len(o.Starter) > 0 || o.HoldSlots > 0 || o.HoldFor > 0 {
		spec.Program.Warm = &api.Warm{Starter: o.Starter, HoldSlots: o.HoldSlots, HoldS: o.HoldFor.Std().Seconds()}
	}
	spec.Program.SetStreaming(api.StreamAs(o.Stream))
	spec.Program.Columns, spec.Program.AlsoRead = o.Columns.names(), o.AlsoRead.names()
	for _, name := range o.Text {
		spec.Text = append(spec.Text, strings.Trim(name, "{}"))
	}
	for i, job := range o.Jobs {
		needs, needsErr := job.needs()
		env, envErr := job.Env.byName("env")
		labels, labelsErr := job.Labels.byName("labels")
		if err := errors.Join(needsErr, envErr, labelsErr); err != nil {
			return client.Submission{}, fmt.Errorf("job %d: %w", i, err)
		}
		spec.Jobs = append(spec.Jobs, &api.JobSpec{Inputs: job.Inputs, Args: job.Args, Needs: needs, Env: env, Labels: labels})
	}
	if len(o.Dataset)+len(o.Jobs)+len(o.InputTask) == 0 {
		spec.Count = max(o.Count, 1)
	}
	s := client.Submission{Spec: spec, Key: o.Key, Image: o.Image, Send: o.sent()}
	if strings.HasPrefix(o.Image, "/cvmfs/") { // the machines have it, so it is not sent
		spec.Program.ImagePath, s.Image = o.Image, ""
	}
	err := errors.Join(o.applyChain(spec), o.applySeconds(spec), o.applyFriendLists(spec), needsErr, envErr, sampleErr, s.Check(), o.checkImageEnv(spec))
	if len(o.Command) == 0 {
		err = errors.New("there is no command: put it after --, as in tess submit --count 3 -- echo hello")
	}
	for _, text := range slices.Concat(o.Command, o.Merge, words(o.Env), words(o.With), words(o.Friend), words(o.Output), words{o.Name, o.Deliver}) {
		if !utf8.ValidString(text) {
			err = fmt.Errorf("%q is not UTF-8 text", text)
		}
	}
	return s, err
}

func (o *taskOptions) checkImageEnv(spec *api.TaskSpec) error {
	if o.Image == "" {
		return nil
	}
	err := api.CheckImageEnv(spec.GetProgram().GetEnv())
	for _, job := range spec.GetJobs() {
		err = cmp.Or(err, api.CheckImageEnv(job.GetEnv()))
	}
	return err
}

// mentions returns the words in which a sent path may be spelt out.
func (o *taskOptions) mentions() []string {
	words := slices.Concat(o.Command, o.Merge)
	if slices.Equal(o.Command, condor.Command()) { // its jobs' args are scripts, and a sent file arrives only at the top
		return words
	}
	for _, job := range o.Jobs {
		words = append(words, job.Args...)
	}
	return words
}

// sweeps is the flag --each.
type sweeps []*api.Sweep

func (*sweeps) String() string { return "" }
func (*sweeps) Type() string   { return "stringArray" }

func (s *sweeps) Set(text string) error {
	name, values, _ := strings.Cut(text, "=")
	return s.add(name, strings.Split(values, ","))
}

func (s *sweeps) add(name string, values []string) error {
	sweep := &api.Sweep{Name: strings.TrimSpace(name)}
	for _, value := range values {
		sweep.Values = append(sweep.Values, strings.TrimSpace(value))
	}
	if sweep.Name == "" || slices.Contains(sweep.Values, "") {
		return fmt.Errorf("each %q: write it like syst=nominal,up,down", name+"="+strings.Join(values, ","))
	}
	*s = append(*s, sweep)
	return nil
}

// sendFiles sends each path under its last element. A relative path that the command spells out
// arrives under that path too, so the command runs there as it does here.
func sendFiles(paths, command []string) []client.File {
	var files []client.File
	for _, path := range paths {
		files = append(files, client.File{Path: path})
		clean := filepath.Clean(path)
		spelt := slices.ContainsFunc(command, func(word string) bool { return strings.Contains(word, clean) })
		if spelt && filepath.IsLocal(clean) && filepath.Dir(clean) != "." {
			files = append(files, client.File{Path: path, Name: clean})
		}
	}
	return files
}

// list is a flag that may repeat, and in a file either one value or several.
type list []string

func (l *list) Set(value string) error { *l = append(*l, value); return nil }
func (l *list) String() string         { return strings.Join(*l, " ") }
func (*list) Type() string             { return "stringArray" } // which tells completion that it may repeat

// names splits each value at its commas and line ends.
func (l *list) names() (names []string) {
	for name := range strings.FieldsFuncSeq(strings.Join(*l, ","), func(r rune) bool { return r == ',' || r == '\n' }) {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// words is a command: one string, split as a shell would but never run by one, or a list.
type words []string

func (w *words) String() string { return strings.Join(*w, " ") }
func (*words) Type() string     { return "command" }

func (w *words) Set(text string) (err error) {
	*w, err = cmdline.Split(text)
	return err
}

// settings is a list of NAME=VALUE, which a file may also give as keys and values.
type settings list

func (s settings) byName(what string) (map[string]string, error) {
	var values map[string]string
	for _, setting := range s {
		name, value, ok := strings.Cut(setting, "=")
		if !ok || name == "" {
			return nil, fmt.Errorf("%s %q: write it like NAME=VALUE", what, setting)
		}
		if values == nil {
			values = map[string]string{}
		}
		values[name] = value
	}
	return values, nil
}
