// Package split checks what a user has asked for, and divides it into the plans of jobs.
package split

import (
	"cmp"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/syntax/cmdline"
	"example.org/tess/internal/syntax/glob"
	"example.org/tess/internal/syntax/units"
)

// Limits on one task.
const (
	MaxJobs      = 10_000_000
	MaxJobInputs = 10_000
	MaxPlanBytes = 256 << 20 // its jobs' inputs, at about 8 bytes each, and their arguments
	maxSpecBytes = 256 << 10 // of what all its jobs share, and of each job's own
	maxSlices    = 10_000
	maxParts     = 50_000 // whose names fit the 2 MiB that Linux allows a command
	maxName      = 200
	maxTags      = 32
	maxGPUs      = 64
	maxCores     = 4096
	maxBytes     = 1 << 50
)

// What a job gets when it asks for nothing.
const (
	DefaultMemoryPerCore = 1 << 30
	DefaultDisk          = 1 << 30
)

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}

// Freeze checks a spec and returns what the queue keeps of it: a copy with its defaults, and without its list of jobs.
func Freeze(spec *api.TaskSpec) (*api.TaskSpec, error) {
	if spec == nil {
		return nil, invalid("the request has no task")
	}
	jobs := spec.Jobs
	spec.Jobs = nil
	frozen := proto.CloneOf(spec)
	spec.Jobs = jobs
	for _, u := range []*api.Upload{frozen.GetBundle(), frozen.GetImage()} {
		if u.GetStored() != nil {
			u.Stored.Receipts = nil
		}
	}
	if size := proto.Size(frozen); size > maxSpecBytes && spec.ListsFriends() {
		return nil, invalid("with its --friend-list the task takes %s, and the limit is %s: pair folders in place of files, or divide the task",
			units.Size(size).Human(), units.Size(maxSpecBytes).Human())
	} else if size > maxSpecBytes {
		return nil, invalid("the command, environment and sweeps take %s, and the limit is %s: send them as a file",
			units.Size(size).Human(), units.Size(maxSpecBytes).Human())
	}
	err := cmp.Or(checkSource(spec), checkChain(spec), checkProgram(spec.GetProgram()), checkEntries(spec), checkColumns(spec), CheckNeeds(spec.GetNeeds()), checkSweeps(spec), checkLabels(spec), checkSeconds(spec), checkWaiver(spec))
	if p := frozen.GetProgram(); p != nil && !p.StreamsUnasked() {
		p.SetStreaming(p.Streaming())
	}
	frozen.Needs = withDefaults(frozen.GetNeeds())
	need := func(tag string, needed bool) {
		if needed && !slices.Contains(frozen.GetNeeds().GetTags(), tag) {
			frozen.Needs.Tags = append(frozen.Needs.Tags, tag)
		}
	}
	need(api.ApptainerTag, spec.GetImage() != nil || spec.GetProgram().GetImagePath() != "")
	need(api.PacksTag, scriptTakesValues(spec)) // which tells it from a stored task of release 0.4: see queue.RulesMatter
	return frozen, err
}

func scriptTakesValues(spec *api.TaskSpec) bool {
	p := spec.GetProgram()
	return cmdline.ScriptMayTakeValues(p.GetCommand()) || cmdline.ScriptMayTakeValues(p.GetMerge()) ||
		slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool {
			return len(j.GetArgs()) > 0 && cmdline.ScriptMayTakeValues(slices.Concat(p.GetCommand(), j.GetArgs()))
		})
}

func withDefaults(needs *api.Needs) *api.Needs {
	cores := max(needs.GetResources().GetCores(), 1)
	return queue.Override(&api.Needs{Resources: &api.Resources{
		Cores: cores, MemoryBytes: int64(cores) * DefaultMemoryPerCore, DiskBytes: DefaultDisk,
	}}, needs)
}

func checkSource(spec *api.TaskSpec) error {
	sources := 0
	for _, given := range []bool{len(spec.GetDatasets())+len(spec.GetJobs()) > 0, len(spec.GetInputTasks()) > 0, spec.GetCount() > 0} {
		if given {
			sources++
		}
	}
	switch {
	case len(spec.GetName()) > maxName || strings.ContainsFunc(spec.GetName(), isControl):
		return invalid("a task's name must be one line of at most %d bytes", maxName)
	case sources != 1:
		return invalid("a task needs exactly one of --dataset, --input-task, --count and a list of jobs")
	case spec.GetSizePerJob() < 0:
		return invalid("--size-per-job is negative")
	case (spec.GetCount() > 0 || len(spec.GetJobs()) > 0) && (spec.GetFilesPerJob() > 0 || spec.GetSizePerJob() > 0):
		return invalid("--files-per-job and --size-per-job split a dataset, and the task has no --dataset or --input-task to split")
	}
	return nil
}

func isControl(r rune) bool { return r < ' ' || r >= 0x7f && r < 0xa0 }

func checkProgram(p *api.Program) error {
	switch {
	case len(p.GetCommand()) == 0 || p.GetCommand()[0] == "":
		return invalid("the task has no command: put it after --")
	case uses(p.GetCommand(), "\x00") || uses(p.GetMerge(), "\x00") || uses(p.GetWarm().GetStarter(), "\x00"):
		return invalid("the command has a zero byte")
	case api.StreamAs_name[int32(p.GetStreamAs())] == "":
		return invalid("this grid does not know that form of --stream")
	case p.GetWholeReads() && p.Streaming() != api.StreamAs_STREAM_AS_HTTP:
		return invalid("--whole-reads needs --stream=http: in any other form a program reads piece by piece, and tess cannot see where it meant to end")
	case p.GetSlices() > maxSlices:
		return invalid("--slices is %d, and the limit is %d", p.GetSlices(), maxSlices)
	case len(p.GetMerge()) > 0 && p.GetKeepSteps():
		return invalid("--merge and --keep-steps exclude each other: choose one")
	case len(p.GetMerge()) > 0 && !uses(p.GetMerge(), "{parts}"):
		return invalid("--merge does not use {parts}, as in 'hadd {output} {parts}'")
	case len(p.GetMerge()) > 0 && len(p.GetOutputs()) == 0:
		return invalid("--merge has nothing to merge: name the files with --output")
	case p.GetDiscardFiles() && len(p.GetOutputs()) > 0:
		return invalid("--discard-files and --output exclude each other: only the files that --output names are kept")
	case p.GetWarm().GetHoldSlots() > api.MostHeldSlots:
		return invalid("%d slots are to be held, and the limit is %d", p.GetWarm().GetHoldSlots(), api.MostHeldSlots)
	case !isTime(p.GetWarm().GetHoldS()) || p.GetWarm().GetHoldS() > api.LongestHold.Seconds():
		return invalid("a slot can be held for at most %s", units.Duration(api.LongestHold).Human())
	case p.GetWarm().GetHoldS() > 0 && p.GetWarm().GetHoldSlots() == 0:
		return invalid("--hold-for needs --hold-slots")
	case !isTime(p.GetSaveEveryS()):
		return invalid("--save-every is not a time")
	case !slices.Contains([]string{"", "HUP", "INT", "USR1", "USR2"}, p.GetSaveSignal()):
		return invalid("--save-signal is %.20q: use HUP, INT, USR1 or USR2", p.GetSaveSignal())
	case p.GetSaveSignal() != "" && p.GetCheckpoint() == "":
		return invalid("--save-signal needs --checkpoint, to say where the program saves")
	case p.GetAutoSave() && p.GetCheckpoint() != "":
		return invalid("--auto-save and --checkpoint exclude each other: a program that saves its own state needs only --checkpoint")
	case p.GetCheckpoint() != "" && !isInside(p.GetCheckpoint()):
		return invalid("--checkpoint %q is not a path inside the job's directory", p.GetCheckpoint())
	}
	for _, pattern := range p.GetOutputs() {
		if err := glob.Check(pattern); err != nil {
			return invalid("--output %q: %v", pattern, err)
		}
		if !isInside(pattern) {
			return invalid("--output %q is not a path inside the job's directory", pattern)
		}
	}
	return checkEnv(p.GetEnv())
}

func isInside(name string) bool {
	name = path.Clean(name)
	return fs.ValidPath(name) && name != "." && !strings.Contains(name, "\x00")
}

func isTime(seconds float64) bool { return seconds >= 0 && seconds < math.MaxInt32 }

func checkEnv(env map[string]string) error {
	for name, value := range env {
		if name == "" || strings.ContainsAny(name, "=\x00") || strings.Contains(value, "\x00") {
			return invalid("%q cannot be set as an environment variable", name)
		}
	}
	return nil
}

// CheckNeeds refuses what no machine could mean.
func CheckNeeds(n *api.Needs) error {
	r := n.GetResources()
	switch {
	case r.GetCores() > maxCores:
		return invalid("--cores is %d, and the limit is %d", r.GetCores(), maxCores)
	case r.GetGpus() > maxGPUs:
		return invalid("--gpus is %d, and the limit is %d", r.GetGpus(), maxGPUs)
	case min(r.GetMemoryBytes(), r.GetDiskBytes()) < 0 || max(r.GetMemoryBytes(), r.GetDiskBytes()) > maxBytes:
		return invalid("--memory and --disk must lie between 0 and %s", units.Size(maxBytes).Human())
	case !isTime(n.GetTimeS()) || !isTime(n.GetEstimateS()):
		return invalid("--time and --estimate must lie between 0 and 60 years")
	case len(n.GetTags()) > maxTags:
		return invalid("the job requires %d tags, and the limit is %d", len(n.GetTags()), maxTags)
	}
	for _, tag := range n.GetTags() {
		if tag == "" || len(tag) > maxName || strings.ContainsFunc(tag, isControl) {
			return invalid("%q is not a tag", tag)
		}
	}
	return nil
}

func uses(words []string, placeholder string) bool { return cmdline.Uses(words, placeholder) }

func checkLabel(name string) error {
	if slices.Contains([]string{"input", "inputs", "job", "dataset", "slice", "slices", "output", "parts"}, name) {
		return invalid("{%s} already has a meaning: choose another name", name)
	}
	if name == "" || strings.ContainsFunc(name, func(r rune) bool { return isControl(r) || strings.ContainsRune("{} ", r) }) {
		return invalid("%q cannot be a label's name", name)
	}
	return nil
}

func checkSweeps(spec *api.TaskSpec) error {
	names := map[string]bool{}
	for _, sweep := range spec.GetEach() {
		name, values := sweep.GetName(), sweep.GetValues()
		if err := checkLabel(name); err != nil {
			return err
		}
		switch {
		case names[name]:
			return invalid("--each %s is given twice", name)
		case len(values) == 0 || uses(values, "\x00"):
			return invalid("--each %s has no usable values", name)
		case len(slices.Compact(slices.Sorted(slices.Values(values)))) < len(values):
			return invalid("--each %s has the same value twice", name)
		case len(spec.GetJobs()) == 0: // a listed job is checked with its own arguments
			if err := checkSwept(spec.GetProgram().GetCommand(), name); err != nil {
				return err
			}
		}
		names[name] = true
	}
	return nil
}

func checkSwept(command []string, name string) error {
	if !uses(command, "{"+name+"}") && !uses(command, "{"+api.StepName+"}") {
		return invalid("the command does not use {%s}, so every value of --each %s would do the same", name, name)
	}
	return nil
}

// checkLabels refuses listed jobs of which some have a label that the task uses, and others lack it.
func checkLabels(spec *api.TaskSpec) error {
	p, holder := spec.GetProgram(), map[string]int{}
	for i, job := range slices.Backward(spec.GetJobs()) {
		for name := range job.GetLabels() {
			holder[name] = i
		}
	}
	for i, job := range spec.GetJobs() {
		if len(job.GetLabels()) == len(holder) {
			continue
		}
		words := slices.Concat(p.GetCommand(), job.GetArgs())
		for _, m := range braced.FindAllStringSubmatch(strings.Join(slices.Concat(words, p.GetMerge(), p.GetOutputs()), " "), -1) {
			other, isLabel := holder[m[1]]
			if _, has := job.GetLabels()[m[1]]; isLabel && !has && (uses(words, m[0]) || uses(p.GetMerge(), m[0]) || uses(p.GetOutputs(), m[0])) {
				return invalid("job %d has no label %s to fill %s with, though job %d has", i, m[1], m[0], other)
			}
		}
	}
	return nil
}

var braced = regexp.MustCompile(`\{([^{} ]+)\}`)

// checkJob refuses a job whose command cannot be filled in, or whose steps would overwrite each other's outputs.
func checkJob(spec *api.TaskSpec, plan *queue.Plan, inputs int) error {
	p, args := spec.GetProgram(), plan.GetArgs()
	words := slices.Concat(p.GetCommand(), args)
	has := func(placeholder string) bool { return uses(words, placeholder) }
	one, all := api.PerInput(words), has("{inputs}")
	switch {
	case one && all:
		return invalid("the command has both {input} and {inputs}: the first runs it once per file, the second once with all")
	case one && inputs == 0:
		return invalid("the command has {input}, and the job has no inputs")
	case all && inputs == 0 && len(spec.GetJobs()) > 0:
		return invalid("the command has {inputs}, and a job has no inputs: if that is meant, put {inputs} in the other jobs' args")
	case inputs > MaxJobInputs:
		return invalid("a job would have more than %d inputs: split the task finer", MaxJobInputs)
	case p.GetEntries() != "" && !one:
		return invalid("--entries needs {input} in the command: each step reads a range of one file")
	case p.GetEntries() != "" && (!has("{first}") || !has("{last}")):
		return invalid("the command must use {first} and {last}, or every step of --entries would read the same entries")
	case p.GetEntries() != "" && len(p.GetOutputs()) > 0 && len(p.GetMerge()) == 0 && !p.GetKeepSteps():
		return invalid("with --entries each range writes its outputs: add --merge CMD to combine them, or --keep-steps")
	case p.GetSlices() > 0 && !has("{slice}") && !FillsSeed(spec, plan):
		return invalid("the command does not use {slice}, so every one of --slices would do the same")
	case p.GetSlices() == 0 && has("{slice}"):
		return invalid("the command has {slice}, and the task has no --slices")
	}
	if p.GetStayUp() && plan != nil && FillsSeed(spec, plan) {
		if err := cmdline.CheckStaying(p.GetCommand(), []string{"{" + api.SeedName + "}"}); err != nil {
			return invalid("with --stay-up, %s", err)
		}
	}
	steps := api.StepsOf(p, args, make([]int64, inputs)).Count()
	if steps > maxParts && mergesEveryStep(p) {
		return invalid("a job would have %d steps, and one --merge takes at most %d parts: split the task into more jobs, and join those with `tess merge`", steps, maxParts)
	}
	if steps > 1 && len(p.GetOutputs()) > 0 && len(p.GetMerge()) == 0 && !p.GetKeepSteps() {
		return invalid("a job runs the command %d times, and each run writes its outputs: add --merge CMD to combine them, or --keep-steps", steps)
	}
	return nil
}

// mergesEveryStep reports whether some run of the merge is sure to get a part from each step.
func mergesEveryStep(p *api.Program) bool {
	fixed := func(output string) bool { return !glob.IsPattern(output) }
	return len(p.GetMerge()) > 0 && p.GetEntries() == "" && slices.ContainsFunc(p.GetOutputs(), fixed)
}

// CleanPath gives the one spelling of a path in the archive.
func CleanPath(name string) (string, error) {
	clean := path.Clean(strings.TrimLeft(name, "/"))
	if name == "" || len(name) > 4096 || !fs.ValidPath(clean) || strings.Contains(clean, "\x00") {
		return "", invalid("the path %.200q leaves the archive, or is not a path", name)
	}
	return clean, nil
}

// CheckDatasetName refuses a name that could not be typed back, or used as a folder's.
func CheckDatasetName(name string) error {
	if ok, _ := regexp.MatchString(`^[\pL\pN_][\pL\pN_.:+=-]*$`, name); !ok || len(name) > maxName {
		return invalid("%.200q cannot name a dataset: use up to %d letters, digits and _ . : + = -", name, maxName)
	}
	return nil
}
