package split

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/syntax/cmdline"
)

// A braceCheck refuses what looks like a placeholder and would reach a job as text.
type braceCheck struct {
	spec   *api.TaskSpec
	labels []string // of any of the task's jobs
	shared []site   // what all its jobs have
	passed map[string]bool
}

// A site is a part of a task with names in braces.
type site struct {
	what   string
	braces []cmdline.Brace
	fills  []string // besides those that are the same throughout a job; nil if it gets none at all
}

func newBraceCheck(spec *api.TaskSpec, variants []*catalog.Variant) *braceCheck {
	p, labels := spec.GetProgram(), map[string]string{}
	for _, v := range variants {
		maps.Copy(labels, v.GetLabels())
	}
	for _, job := range spec.GetJobs() {
		maps.Copy(labels, job.GetLabels())
	}
	for _, sweep := range spec.GetEach() {
		labels[sweep.GetName()] = ""
	}
	c := &braceCheck{spec: spec, labels: slices.Sorted(maps.Keys(labels)), passed: map[string]bool{}}
	c.shared = append(envSites(p.GetEnv()),
		c.command(nil),
		site{"--merge", cmdline.Braces(p.GetMerge()), []string{"output", "parts"}},
		site{"--output", cmdline.Braces(p.GetOutputs()), []string{"slice"}},
		site{"--checkpoint", cmdline.Braces([]string{p.GetCheckpoint()}), nil},
	)
	return c
}

func (c *braceCheck) command(args []string) site {
	p, fills := c.spec.GetProgram(), []string{"input", "inputs", "slice"}
	if p.GetEntries() != "" {
		fills = append(fills, "first", "last")
	}
	if p.GetResult() != "" { // a merge, whose {parts} have been renamed
		fills = append(fills, "output", "parts")
	} else if !slices.Contains(c.spec.GetText(), api.SeedName) {
		fills = append(fills, api.SeedName)
	}
	fills = append(append(fills, api.StepName), namesOf(c.spec.SecondInputs())...)
	return site{"the command", cmdline.Braces(slices.Concat(p.GetCommand(), args)), fills}
}

func envSites(env map[string]string) (sites []site) {
	for _, name := range slices.Sorted(maps.Keys(env)) {
		braces := cmdline.Braces([]string{env[name]})
		for i := range braces {
			braces[i].Bare = false // a program may well take a pattern of its own from a variable
		}
		sites = append(sites, site{what: "--env " + name, braces: braces})
	}
	return sites
}

// job checks a job of a variant, which may have arguments and variables of its own.
func (c *braceCheck) job(v *catalog.Variant, own *api.JobSpec) error {
	dataset, names := v.GetDataset(), slices.Sorted(maps.Keys(v.GetLabels()))
	for _, key := range slices.Sorted(maps.Keys(v.GetMeta())) {
		names = append(names, api.MetaPrefix+key)
	}
	for _, sweep := range c.spec.GetEach() {
		names = append(names, sweep.GetName())
	}
	sites := envSites(own.GetEnv())
	if slices.ContainsFunc(own.GetArgs(), anyBrace.MatchString) {
		sites = append(sites, c.command(own.GetArgs()))
	}
	if key := fmt.Sprintf("%q %q", dataset, names); !c.passed[key] {
		c.passed[key], sites = true, append(sites, c.shared...)
	}
	for _, s := range sites {
		for _, b := range s.braces {
			if err := c.brace(s, b, dataset, names); err != nil {
				return err
			}
		}
	}
	return nil
}

var anyBrace = regexp.MustCompile(`\{[^{}]+\}`)

func reserved() []string {
	return []string{"input", "inputs", "job", "dataset", "slice", "slices", "output", "parts"}
}

func (s site) filled(labels []string) []string {
	return slices.Concat(s.fills, []string{"job", "dataset", "slices"}, labels)
}

// leaves reports whether some part of the task has a name in braces and does not fill it.
func (c *braceCheck) leaves(name string, labels []string) bool {
	return slices.ContainsFunc(c.shared, func(s site) bool {
		return (s.fills == nil || !slices.Contains(s.filled(labels), name)) && slices.ContainsFunc(s.braces, func(b cmdline.Brace) bool { return b.Name == name })
	})
}

func (c *braceCheck) brace(s site, b cmdline.Brace, dataset string, labels []string) error {
	filled := s.filled(labels)
	switch fills := s.fills != nil && slices.Contains(filled, b.Name); {
	case fills && slices.Contains(c.spec.GetText(), b.Name) && c.spec.GetProgram().GetResult() == "" && !c.leaves(b.Name, labels):
		return invalid("--text cannot keep {%s} from being filled in %s: rename the program's own, or put that code in a sent file", b.Name, s.what)
	case fills && b.Name == api.SeedName && slices.Contains(c.labels, b.Name) && !slices.Contains(labels, b.Name):
		return invalid("{seed} is a label of some jobs, and others have no such label")
	case fills && b.Name == "dataset" && dataset == "":
		return invalid("%s has {dataset}, and a job has no one dataset to fill it with: name those of its inputs with --dataset, or use a label", s.what)
	case fills && b.Name == "dataset" && strings.Contains(dataset, severalDatasets):
		return invalid("%s has {dataset}, and a job has inputs of several, %s: use a label", s.what, dataset)
	case fills && b.Name == "inputs" && c.spec.GetCount() > 0:
		return invalid("the command has {inputs}, and the task has no --dataset or --input-task")
	case fills || slices.Contains(c.spec.GetText(), b.Name):
		return nil
	}
	var why string
	key, isMeta := strings.CutPrefix(b.Name, api.MetaPrefix)
	known := slices.Concat(filled, c.labels)
	if strings.Contains(b.Name, "{") { // in {seed:{job}} it is a key of YAML
		known = append(slices.DeleteFunc(filled, func(name string) bool { return name == api.SeedName }), c.labels...)
	}
	near := cmdline.Resembled(b.Name, known)
	if b.Title && near != b.Name && slices.Contains(slices.Concat(labels, c.labels), near) { // N_{jets} is no slip for a label jet
		near = ""
	}
	if b.Name == api.SeedName || slices.Contains(namesOf(c.spec.SecondInputs()), b.Name) {
		near = b.Name
	}
	switch {
	case s.fills == nil && (near != "" || slices.Contains(reserved(), b.Name)):
		why = "nothing is filled in there"
		meant := near
		if slices.Contains(reserved(), b.Name) {
			meant = b.Name
		}
		if variable, isEnv := strings.CutPrefix(s.what, "--env "); isEnv {
			why += fmt.Sprintf(", so start the command with env %s={%s}", variable, meant)
		}
	case slices.Contains(c.labels, b.Name):
		why = "some jobs have no such label"
	case isMeta && metaKey.MatchString(key):
		why = lackOfMeta(dataset, labels)
	case isMeta:
		why = "metadata takes no format or expression, so work that out in the program or a shell"
	case (b.Name == "first" || b.Name == "last") && c.spec.GetProgram().GetEntries() == "":
		why = "the task has no --entries"
	case slices.Contains(reserved(), b.Name) || b.Name == "first" || b.Name == "last" || near == b.Name:
		why = "it has no meaning there"
	case near != "":
		why = "it may be a misspelling of {" + near + "}"
	case b.Formula.Of(known) != "":
		why = "{" + b.Formula.Of(known) + "} takes no format or expression, so work that out in the program or a shell"
	case b.Bare:
		why = "there is no such label; see --each"
	default:
		return nil
	}
	return invalid("{%s} is not filled in %s: %s. If it is meant as text, add --text %s", b.Name, s.what, why, cmdline.Join([]string{b.Name}))
}

// CheckBraces refuses a merge whose jobs, of these variants, would get a placeholder as text.
func CheckBraces(spec *api.TaskSpec, variants []*catalog.Variant) error {
	c := newBraceCheck(spec, variants)
	for _, v := range variants {
		if err := c.job(v, nil); err != nil {
			return err
		}
	}
	return nil
}

// CheckBracesEarly is for a task whose labels are not known yet. It refuses what none of some labels could mend,
// or with nil, no labels at all. Those that are false are only possible.
func CheckBracesEarly(spec *api.TaskSpec, labels map[string]bool) error {
	possible := map[string]string{}
	for name, certain := range labels {
		if certain && !spec.GetGather() && !slices.Contains(spec.GetText(), name) {
			possible[name] = ""
		}
	}
	for _, s := range newBraceCheck(spec, nil).shared {
		for _, b := range s.braces {
			_, listed := labels[b.Name]
			mayBeOne := labels == nil || listed || strings.HasPrefix(b.Name, api.MetaPrefix)
			if mayBeOne && s.fills != nil && !slices.Contains(reserved(), b.Name) && !slices.Contains(spec.GetText(), b.Name) {
				possible[b.Name] = ""
			}
		}
	}
	return CheckBraces(spec, []*catalog.Variant{{Dataset: "unknown", Labels: possible}})
}
