package condor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// spellings lists the macros that may hold a keyword's value. They are separate macros, of which HTCondor reads the first that is defined.
func spellings(keyword string) []string {
	joined := strings.ReplaceAll(keyword, "_", "")
	switch keyword {
	case "arguments":
		return []string{keyword, "args"}
	case "environment":
		return []string{keyword, "env"}
	case "input":
		return []string{keyword, "stdin"}
	case "output":
		return []string{keyword, "stdout"}
	case "error":
		return []string{keyword, "stderr"}
	case "log":
		return []string{keyword, "userlog"}
	case "initialdir":
		return []string{keyword, "iwd", "initial_dir", "job_iwd"}
	case "batch_name":
		return []string{"+jobbatchname", keyword, "jobbatchname"}
	case "request_cpus", "request_memory", "request_disk":
		return []string{"+" + joined, keyword, joined}
	case "request_gpus", "transfer_input_files", "transfer_output_files", "transfer_output_remaps", "transfer_executable",
		"should_transfer_files", "when_to_transfer_output", "preserve_relative_paths", "container_image":
		return []string{keyword, joined}
	}
	return []string{keyword}
}

func isKeyword(name string) bool {
	for keyword := range keywords() {
		if slices.Contains(spellings(keyword), macroKey(name)) {
			return true
		}
	}
	return false
}

// A setting is a keyword, and the macro that holds its value for the jobs of one queue statement.
type setting struct {
	keyword string
	set     setter
	macro   *macro
	unread  bool // its value is never used
}

// settings finds the keywords that are set for a queue statement with these variables.
func (p *parser) settings(variables []string, place string) (found []setting) {
	known, notes := keywords(), unread()
	for _, keyword := range slices.Sorted(maps.Keys(known)) {
		for _, name := range spellings(keyword) {
			m := p.macros.defined[name]
			if slices.Contains(variables, name) {
				m = &macro{name: name, place: place}
			}
			if m != nil {
				found = append(found, setting{keyword, known[keyword], m, notes[keyword] != ""})
				break
			}
		}
	}
	if slices.ContainsFunc(found, func(s setting) bool {
		return s.keyword == "shell" && (s.macro.value != "" || slices.Contains(variables, "shell"))
	}) {
		return slices.DeleteFunc(found, func(s setting) bool { return s.keyword == "arguments" }) // HTCondor does not read them
	}
	return found
}

// A jobCluster is the jobs that were queued since the executable last changed.
type jobCluster struct {
	executable string // as typed
	later      bool   // it is not the file's first
	jobs       int

	// HTCondor makes each job from the first of its cluster, and that from the first of the cluster before.
	values map[string]string // by keyword
	env    []string
	quoted bool // the arguments have the newer form, as no arguments do, and that hides any of the older
}

// enterCluster starts a new cluster if HTCondor would, at a queue statement.
func (p *parser) enterCluster() {
	var executable string
	for _, name := range []string{"executable", "cmd"} {
		executable += cmp.Or(p.macros.defined[name], &macro{}).value + "\n"
	}
	if c := &p.cluster; c.executable != executable {
		c.executable, c.later, c.jobs = executable, len(p.file.Jobs) > 0, 0
	}
}

func (p *parser) addJob(settings []setting) error {
	job, values := Job{dir: p.dir, process: p.cluster.jobs, env: p.cluster.env}, map[string]string{}
	for _, s := range settings {
		if slices.Contains(p.refused, s.macro) {
			continue
		}
		value, err := p.value(s)
		if err == nil && value != "" {
			err = s.set(&job, value)
		}
		if err != nil {
			p.refuse(s.macro, err)
		}
		if values[s.keyword] = value; s.keyword == "executable" {
			job.place = s.macro.place
		}
	}
	if (job.executable == "") == (job.shell == "") && len(p.refusals) == 0 {
		return errors.New("set either executable or shell before queue")
	}
	if job.Image != "" {
		job.Image = within(job.dir, job.Image)
	}
	for _, note := range job.notes {
		p.note(note)
	}
	if p.cluster.jobs++; p.cluster.jobs == 1 {
		p.cluster.values, p.cluster.env = values, job.env
		p.cluster.quoted = !oldForm(values["arguments"])
	}
	p.file.Name = strings.ReplaceAll(job.batch, cluster, "")
	p.file.Jobs = append(p.file.Jobs, job)
	return nil
}

// value fills in a keyword for the job that is being queued.
func (p *parser) value(s setting) (string, error) {
	raw, _, err := p.macros.lookup(s.macro.name)
	if err != nil {
		return "", err
	}
	idle := s.unread || s.keyword == "batch_name" // no job sees it, so it need not be what HTCondor would have
	if own := p.macros.builtIn; idle {
		defer func() { p.macros.builtIn = own }()
		p.macros.builtIn = map[string]string{"cluster": cluster, "clusterid": cluster}
		maps.Copy(p.macros.builtIn, own)
	}
	value, err := p.macros.fill(raw)
	if value = strings.TrimSpace(value); err != nil && s.unread {
		return raw, nil
	} else if err != nil || idle {
		return value, err
	}
	return value, p.cluster.checkOwn(s.keyword, value, len(p.file.Jobs))
}

// checkOwn refuses a job's value in place of which HTCondor would use an earlier job's.
func (c *jobCluster) checkOwn(keyword, value string, job int) error {
	first := c.values[keyword]
	hidden, advice := value == "" && first != "", "queue such jobs from a file of their own"
	switch keyword {
	case "environment", "executable":
		return nil
	case "arguments":
		hidden, advice = hidden || c.quoted && oldForm(value), "put the arguments of all jobs in double quotes"
	}
	if !hidden {
		return nil
	}
	return fmt.Errorf("for job %d it is %.80q, and HTCondor would use an earlier job's value, %.80q: %s",
		job, strings.ReplaceAll(value, cluster, "$(Cluster)"), strings.ReplaceAll(first, cluster, "$(Cluster)"), advice)
}

func oldForm(arguments string) bool { return arguments != "" && arguments[0] != '"' }
