package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/cmdline"
)

// A way is a command that would make a task divisible, and what it asks of the program.
type way struct{ condition, command string }

// warnUnsaved prints the warning that a task cannot save together with those ways, and takes it from the response.
func warnUnsaved(cmd *cobra.Command, spec *api.TaskSpec, task *api.SubmitResponse) {
	for i, warning := range task.GetWarnings() {
		if ways := waysToDivide(cmd, spec, warning); len(ways) > 0 {
			note(cmd, "warning: %s", warning)
			for _, way := range ways {
				note(cmd, "  %s:", way.condition)
				note(cmd, "    %s", way.command)
			}
			task.Warnings = slices.Delete(task.Warnings, i, i+1)
			return
		}
	}
}

// waysToDivide rewrites the command line that was typed, if the warning says that its task cannot save.
func waysToDivide(cmd *cobra.Command, spec *api.TaskSpec, warning string) (ways []way) {
	if !strings.Contains(warning, api.CannotSave) || cmd.Flags().Changed("condor") {
		return nil
	}
	program := spec.GetProgram()
	add := func(condition string, command []string, options ...string) {
		words := slices.Concat([]string{"tess", "submit"}, typedFlags(cmd.Flags()), options, joinOptions(program), []string{"--"}, command)
		ways = append(ways, way{condition, cmdline.OneLine(words)})
	}
	if !spec.GetNeeds().WantsGPUs() {
		words := slices.Concat([]string{"tess", "submit"}, typedFlags(cmd.Flags()), []string{"--auto-save", "--"}, program.GetCommand())
		defer func() { ways = append(ways, way{"or, to have the program saved as it is", cmdline.OneLine(words)}) }()
	}
	command := slices.Clone(program.GetCommand())
	at := slices.IndexFunc(command, func(word string) bool { return strings.Contains(word, "{input}") || strings.Contains(word, "{inputs}") })
	if at < 0 {
		add("if the program can do one of ten parts of its work", withArguments(command, len(command)-1, "", "{slice}", "{slices}"), "--slices", "10")
		return ways
	}
	several := spec.GetFilesPerJob() > 1 || spec.GetSizePerJob() > 0 || slices.ContainsFunc(spec.GetJobs(), func(j *api.JobSpec) bool { return len(j.GetInputs()) > 1 })
	for i, word := range command {
		command[i] = strings.ReplaceAll(word, "{inputs}", "{input}")
	}
	if several && !slices.Equal(command, program.GetCommand()) {
		add("to save after each file", command)
	}
	add("if the program can read a range of a ROOT tree, here called Events", withArguments(command, at, "{input}", "{first}", "{last}"), "--entries", "Events")
	return ways
}

// withArguments adds arguments to a command: at its end, or if the given word is a script, in that after the mark.
func withArguments(command []string, word int, mark string, arguments ...string) []string {
	script := command[word]
	if !strings.Contains(script, " ") || word == 0 || !strings.HasPrefix(command[word-1], "-") || !strings.HasSuffix(command[word-1], "c") {
		return slices.Concat(command, arguments)
	}
	at := strings.LastIndex(strings.TrimRight(script, " \n"), mark) + len(mark)
	at += len(script[at:]) - len(strings.TrimLeft(script[at:], `"'`))
	return slices.Concat(command[:word], []string{script[:at] + " " + strings.Join(arguments, " ") + script[at:]}, command[word+1:])
}

// joinOptions say what becomes of the steps' outputs, unless the task does already.
func joinOptions(p *api.Program) []string {
	switch {
	case len(p.GetOutputs()) == 0 || len(p.GetMerge()) > 0 || p.GetKeepSteps():
		return nil
	case slices.ContainsFunc(p.GetOutputs(), func(name string) bool { return !strings.HasSuffix(name, ".root") }):
		return []string{"--keep-steps"}
	}
	return []string{"--merge", "hadd {output} {parts}"}
}

// typedFlags gives back the flags that were set, less those that belong to this one submission.
func typedFlags(flags *pflag.FlagSet) (typed []string) {
	flags.Visit(func(f *pflag.Flag) {
		if slices.Contains([]string{"key", "dry-run", "json", "slices"}, f.Name) {
			return
		}
		switch value := valueOf(f).(type) {
		case *list:
			for _, item := range *value {
				typed = append(typed, "--"+f.Name, item)
			}
		case *sweeps:
			for _, sweep := range *value {
				typed = append(typed, "--"+f.Name, sweep.GetName()+"="+strings.Join(sweep.GetValues(), ","))
			}
		case *words:
			typed = append(typed, "--"+f.Name, client.CommandLine(*value))
		default:
			if f.NoOptDefVal == "" {
				typed = append(typed, "--"+f.Name, value.String())
			} else if value.String() == f.NoOptDefVal {
				typed = append(typed, "--"+f.Name)
			} else { // even one that is switched off, which may overrule a task file
				typed = append(typed, "--"+f.Name+"="+cmp.Or(value.String(), "false"))
			}
		}
	})
	return typed
}

func describeEntries(p *api.Program) string {
	text := p.GetEntries()
	if n := p.GetEntriesPerStep(); n > 0 {
		text += fmt.Sprintf(", %d to a step", n)
	}
	if len(p.GetAlsoRead()) > 0 {
		text += "; every range may also read " + strings.Join(p.GetAlsoRead(), ", ")
	}
	return text
}
