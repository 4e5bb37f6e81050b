package condor

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.org/tess/internal/platform/lazy"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/units"
)

// Job is one queued job.
type Job struct {
	Cores        uint32
	GPUs         uint32
	Memory, Disk units.Size
	Time         units.Duration
	Image        string // a local path, or one under /cvmfs
	Arch         string // as Go names it
	Destination  string // output_destination

	process        int    // its number in its cluster
	place          string // the line that names its executable
	dir            string // initialdir, which the other local paths are relative to
	executable     string
	installed      bool // the executable is on the machine, and is not sent
	shell          string
	args, env      []string
	stdin          string
	stdout, stderr string
	inputs         []string
	outputs        []string
	keepPaths      bool // preserve_relative_paths
	listsOutputs   bool // otherwise every new file is kept
	remaps         map[string]string
	batch          string
	notes          []string
}

type setter func(j *Job, value string) error

// unread has the note for each keyword whose value is never used.
func unread() map[string]string {
	return map[string]string{
		"log":                   "log: no event log is written; tess show lists each attempt",
		"max_retries":           "max_retries: a job that fails always gets 3 tries; tess retry gives it more",
		"priority":              "priority: jobs start in the order that the grid finds best",
		"notify_user":           "notify_user: tess sends no mail; see tess wait",
		"stream_output":         streamNote,
		"stream_error":          streamNote,
		"accounting_group":      accountNote,
		"accounting_group_user": accountNote,
		"+accountinggroup":      accountNote,
		"+projectname":          accountNote,
	}
}

func keywords() map[string]setter {
	known := readKeywords()
	for keyword, note := range unread() {
		known[keyword] = noted(note)
	}
	return known
}

func readKeywords() map[string]setter {
	return map[string]setter{
		"executable":  func(j *Job, v string) error { j.executable = v; return nil },
		"shell":       func(j *Job, v string) error { j.shell = v; return nil },
		"initialdir":  func(j *Job, v string) error { j.dir = within(j.dir, v); return localpath.Check(v) },
		"input":       func(j *Job, v string) error { j.stdin = v; return localpath.Check(v) },
		"output":      func(j *Job, v string) error { j.stdout = v; return localpath.Check(v) },
		"error":       func(j *Job, v string) error { j.stderr = v; return localpath.Check(v) },
		"batch_name":  func(j *Job, v string) error { j.batch = strings.Trim(v, `"`); return nil },
		"arguments":   setArguments,
		"environment": setEnvironment,

		"transfer_input_files":    setInputs,
		"transfer_output_files":   func(j *Job, v string) error { j.outputs, j.listsOutputs = splitFiles(v), true; return nil },
		"output_destination":      func(j *Job, v string) error { j.Destination = strings.Trim(v, `"`); return nil },
		"transfer_output_remaps":  setRemaps,
		"transfer_executable":     func(j *Job, v string) error { sent, err := parseBool(v); j.installed = !sent; return err },
		"preserve_relative_paths": func(j *Job, v string) (err error) { j.keepPaths, err = parseBool(v); return err },
		"should_transfer_files":   oneOf("jobs share no file system with you", "yes", "if_needed"),
		"when_to_transfer_output": oneOf("a job that is interrupted starts afresh", "on_exit", "on_success"),
		"universe":                oneOf("jobs are plain programs", "vanilla", "container"),
		"notification":            setNotification,
		"getenv":                  oneOf("name the variables under environment, with $ENV(NAME)", "false", "no"),

		"request_cpus":             func(j *Job, v string) (err error) { j.Cores, err = parseWhole(v); return err },
		"request_gpus":             func(j *Job, v string) (err error) { j.GPUs, err = parseWhole(v); return err },
		"request_memory":           func(j *Job, v string) (err error) { j.Memory, err = parseSize(v, "M"); return err },
		"request_disk":             func(j *Job, v string) (err error) { j.Disk, err = parseSize(v, "K"); return err },
		"allowed_execute_duration": setSeconds,
		"+maxruntime":              setSeconds,
		"+jobdurationcategory":     namedTime(map[string]time.Duration{"medium": 20 * time.Hour, "long": 40 * time.Hour}),
		"+jobflavour": namedTime(map[string]time.Duration{
			"espresso": 20 * time.Minute, "microcentury": time.Hour, "longlunch": 2 * time.Hour, "workday": 8 * time.Hour,
			"tomorrow": units.Day, "testmatch": 3 * units.Day, "nextweek": 7 * units.Day,
		}),
		"container_image":   setImage,
		"+singularityimage": setImage,
		"requirements":      setRequirements,
	}
}

const (
	streamNote  = "stream_output, stream_error: tess logs --follow shows both as they come"
	accountNote = "accounting: usage counts under your own name and groups"
)

func parseWhole(v string) (uint32, error) {
	n, err := strconv.ParseUint(v, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%q is not a whole number", v)
	}
	return uint32(n), nil
}

func setNotification(j *Job, v string) error {
	if strings.EqualFold(v, "never") {
		return nil
	}
	return noted("notification: tess sends no mail; see tess wait")(j, v)
}

// noted accepts a keyword whose purpose tess serves in another way, and says so.
func noted(note string) setter {
	return func(j *Job, _ string) error { j.notes = append(j.notes, note); return nil }
}

func oneOf(why string, values ...string) setter {
	return func(_ *Job, v string) error {
		if !slices.Contains(values, strings.ToLower(v)) {
			return fmt.Errorf("%s is not supported (%s); it may be %s", v, why, strings.Join(values, " or "))
		}
		return nil
	}
}

func parseBool(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "1":
		return true, nil
	case "false", "no", "0":
		return false, nil
	}
	return false, fmt.Errorf("%q is neither true nor false", text)
}

var condorSize = lazy.Regexp(`(?i)^([\d.]+)\s*(?:([KMGT])(?:i?B)?)?$`)

// parseSize reads a size as HTCondor does: GB means GiB, and a bare number has the keyword's unit.
func parseSize(text, unit string) (units.Size, error) {
	m := condorSize().FindStringSubmatch(text)
	if m == nil {
		return 0, fmt.Errorf("%q is not a plain size such as 2GB; expressions are not supported", text)
	}
	if m[2] != "" {
		unit = m[2]
	}
	return units.ParseSize(m[1] + unit + "iB")
}

func setSeconds(j *Job, v string) (err error) {
	if err = j.Time.Set(v + "s"); err != nil {
		return fmt.Errorf("%q is not a number of seconds", v)
	}
	return nil
}

func namedTime(times map[string]time.Duration) setter {
	return func(j *Job, v string) error {
		j.Time = units.Duration(times[strings.ToLower(strings.Trim(v, `"`))])
		if j.Time == 0 {
			return fmt.Errorf("%s is not one of %s", v, strings.Join(slices.Sorted(maps.Keys(times)), ", "))
		}
		return nil
	}
}

func setImage(j *Job, v string) error {
	j.Image = strings.Trim(v, `"`)
	if strings.Contains(v, "://") {
		return errors.New("images are not pulled from URLs: fetch it with apptainer pull, and name the file")
	}
	return nil
}

var requirement = lazy.Regexp(`(?i)^(?:target\.)?(arch|opsys)\s*(?:==|=\?=)\s*"(\w+)"$`)

func setRequirements(j *Job, v string) error {
	for term := range strings.SplitSeq(v, "&&") {
		term = strings.Trim(term, "() \t")
		switch strings.ToLower(requirement().ReplaceAllString(term, "$1=$2")) {
		case "true", "opsys=linux":
		case "arch=x86_64":
			j.Arch = "amd64"
		case "arch=aarch64":
			j.Arch = "arm64"
		case "arch=ppc64le":
			j.Arch = "ppc64le"
		default:
			return fmt.Errorf("%s is not supported: only Arch and OpSys are; use --require TAG or --image", term)
		}
	}
	return nil
}

func splitFiles(list string) []string {
	var files []string
	for file := range strings.SplitSeq(strings.Trim(list, `"`), ",") {
		file = strings.TrimSpace(file)
		if file != "" {
			files = append(files, file)
		}
	}
	return files
}

func setInputs(j *Job, v string) error {
	j.inputs = splitFiles(v)
	for _, file := range j.inputs {
		if strings.Contains(file, "://") {
			return fmt.Errorf("the URL %s is not supported: download it, or make it a dataset", file)
		}
	}
	return nil
}

func setRemaps(j *Job, v string) error {
	j.remaps = map[string]string{}
	for pair := range strings.SplitSeq(strings.Trim(v, `"`), ";") {
		from, to, ok := strings.Cut(pair, "=")
		if strings.TrimSpace(pair) == "" {
			continue
		}
		if !ok || strings.Contains(to, "://") || strings.Contains(pair, `\`) || strings.TrimSpace(to) == "" {
			return fmt.Errorf("%q is not supported: expected NAME = PATH", strings.TrimSpace(pair))
		}
		from, to = strings.TrimSpace(from), strings.TrimSpace(to)
		if strings.HasSuffix(to, "/") {
			to += path.Base(from)
		}
		if from = path.Clean(from); j.remaps[from] == "" { // the first rule for a name counts
			j.remaps[from] = to
		}
	}
	for _, from := range slices.Sorted(maps.Keys(j.remaps)) {
		for to := path.Clean(j.remaps[from]); to != path.Dir(to); to = path.Dir(to) {
			if to != from && j.remaps[to] != "" {
				return fmt.Errorf("HTCondor would move %s again, by the rule for %s: give each file its final name", from, to)
			}
		}
	}
	return nil
}

func setArguments(j *Job, v string) (err error) {
	switch {
	case !oldForm(v):
		j.args, err = splitQuoted(v)
	case strings.Contains(strings.ReplaceAll(v, `\"`, ""), `"`):
		err = errors.New(`double quotes do not join words here: write the whole like "--cut 'pt > 20'", or \" for the character`)
	default:
		j.args = strings.Fields(strings.ReplaceAll(v, `\"`, `"`))
	}
	return err
}

func setEnvironment(j *Job, v string) (err error) {
	var entries []string
	if strings.HasPrefix(v, `"`) {
		entries, err = splitQuoted(v)
	} else {
		for entry := range strings.SplitSeq(strings.TrimSuffix(v, ";"), ";") {
			entries = append(entries, strings.TrimLeft(entry, " \t"))
		}
	}
	for _, entry := range entries {
		if name, _, ok := strings.Cut(entry, "="); !ok || name == "" {
			return fmt.Errorf("%q is not NAME=VALUE", entry)
		}
	}
	j.env = withSettings(j.env, entries)
	return err
}

// withSettings lays some NAME=VALUE over others, and leaves both lists as they are.
func withSettings(env, over []string) []string {
	kept := slices.DeleteFunc(slices.Clone(env), func(old string) bool {
		name := old[:strings.Index(old, "=")+1]
		return slices.ContainsFunc(over, func(setting string) bool { return strings.HasPrefix(setting, name) })
	})
	return append(kept, over...)
}

// splitQuoted reads HTCondor's newer word syntax: the whole in double quotes, words with spaces
// in single quotes, and either quote doubled to mean itself.
func splitQuoted(text string) ([]string, error) {
	inner, closed := strings.CutSuffix(text[1:], `"`)
	if !closed || strings.Contains(strings.ReplaceAll(inner, `""`, ""), `"`) {
		return nil, errors.New(`the value must end with its closing ", and a " inside it must be doubled`)
	}
	var (
		words          []string
		word           []rune
		inWord, quoted bool
		runes          = []rune(strings.ReplaceAll(inner, `""`, `"`) + " ")
	)
	for i := 0; i < len(runes); i++ {
		switch r := runes[i]; {
		case r == '\'' && quoted && runes[i+1] == '\'':
			word = append(word, r)
			i++
		case r == '\'':
			inWord, quoted = true, !quoted
		case quoted || !unicode.IsSpace(r):
			word, inWord = append(word, r), true
		case inWord:
			words, word, inWord = append(words, string(word)), nil, false
		}
	}
	if quoted {
		return nil, errors.New("a ' is not closed")
	}
	return words, nil
}
