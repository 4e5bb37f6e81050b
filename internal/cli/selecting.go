package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/tess/api"
	"example.org/tess/client"
)

const selectingHelp = `

A TASK is a number, or the name of one of your tasks. In a name, * stands for any text and ? for one character; quote such a pattern.`

// target is a task, "17", or one of its jobs, "17.3".
type target struct {
	task  uint64
	job   uint32
	isJob bool
}

func parseTarget(text string) (target, error) {
	taskText, jobText, isJob := strings.Cut(strings.TrimSpace(text), ".")
	task, err := strconv.ParseUint(taskText, 10, 64)
	var job uint64
	if err == nil && isJob {
		job, err = strconv.ParseUint(jobText, 10, 32)
	}
	if err != nil {
		return target{}, fmt.Errorf("%q is neither a task, such as 17, nor a job, such as 17.3", text)
	}
	return target{task, uint32(job), isJob}, nil
}

func (t target) String() string {
	if t.isJob {
		return fmt.Sprintf("%d.%d", t.task, t.job)
	}
	return strconv.FormatUint(t.task, 10)
}

// checkTargets refuses what can be refused without the grid.
func checkTargets(cmd *cobra.Command, words []string, jobs bool) error {
	for _, word := range words {
		if api.IsTaskName(word) {
			continue
		}
		if t, err := parseTarget(word); err != nil {
			return err
		} else if t.isJob && !jobs {
			return fmt.Errorf("%s is a job, and %s takes a task, such as %d", t, cmd.Name(), t.task)
		}
	}
	return nil
}

// A choice is a target, with its task's status if a name or a state has chosen it.
type choice struct {
	target
	status *api.TaskStatus
	shared bool // its word names other tasks too
}

// A selector turns words into tasks and jobs.
type selector struct {
	states   []string
	everyone bool
}

// addStateFlag adds --state.
func (s *selector) addStateFlag(cmd *cobra.Command) {
	states := []string{client.Queued, client.Running, client.Held, client.Done, client.Failed, client.Cancelled}
	cmd.Flags().StringSliceVar(&s.states, "state", nil, "only the tasks that are in `STATE` now: "+strings.Join(states, ", ")+"; may repeat")
	_ = cmd.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(states, cobra.ShellCompDirectiveNoFileComp))
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + selectingHelp
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("state") && len(s.states) == 0 {
			return errors.New("--state is empty: is a variable not set?")
		}
		for _, state := range s.states {
			if !slices.Contains(states, state) {
				return fmt.Errorf("--state %s: a task is one of %s", state, strings.Join(states, ", "))
			}
		}
		return nil
	}
}

// choose returns what the words name, each once. A name that no task has is an error, whatever their states.
func (s *selector) choose(cmd *cobra.Command, c *client.Client, words []string) (chosen []choice, _ error) {
	seen := map[target]bool{}
	for _, word := range words {
		found, err := s.find(cmd, c, word)
		if err != nil {
			return nil, err
		}
		for _, one := range found {
			if !seen[one.target] && (len(s.states) == 0 || slices.Contains(s.states, one.status.GetState())) {
				chosen, seen[one.target] = append(chosen, one), true
			}
		}
	}
	return chosen, nil
}

func (s *selector) find(cmd *cobra.Command, c *client.Client, word string) (found []choice, err error) {
	if !api.IsTaskName(word) {
		var one choice
		if one.target, err = parseTarget(word); err == nil && len(s.states) > 0 {
			one.status, err = c.Status(cmd.Context(), one.task)
		}
		return []choice{one}, err
	}
	tasks, err := c.Named(cmd.Context(), word, s.everyone)
	if err == nil && len(tasks) == 0 && word != "*" {
		err = usagef("%q is neither a task's number nor the name of any of yours: see `tess status`", word)
	}
	for _, task := range tasks {
		found = append(found, choice{target{task: task.GetTask()}, task, len(tasks) > 1})
	}
	return found, err
}

// chooseOne is choose for a command that takes one task or job.
func chooseOne(cmd *cobra.Command, c *client.Client, word string) (target, error) {
	chosen, err := new(selector).choose(cmd, c, []string{word})
	if err != nil {
		return target{}, err
	} else if len(chosen) != 1 {
		return target{}, usagef("%q names %s%s, and %s takes one: give its number", word, counted(len(chosen), "task"), someOf(chosen), cmd.Name())
	}
	return chosen[0].target, nil
}

func someOf(chosen []choice) string {
	const few = 10
	var words []string
	for _, one := range chosen[:min(len(chosen), few)] {
		words = append(words, fmt.Sprint(one.task, " ", one.status.GetState()))
	}
	if len(chosen) > few {
		words = append(words, "...")
	} else if len(chosen) == 0 {
		return ""
	}
	return " (" + strings.Join(words, ", ") + ")"
}

// checkDistinct refuses to take results from two tasks of one name. One is most likely the other submitted again, and both would count.
func checkDistinct(chosen []choice) error {
	byName := map[string][]choice{}
	for _, one := range chosen {
		byName[one.status.GetName()] = append(byName[one.status.GetName()], one)
	}
	for _, one := range chosen {
		if name := one.status.GetName(); name != "" && len(byName[name]) > 1 {
			return usagef("%s are named %q%s: give the numbers of those that you mean, or remove the others", counted(len(byName[name]), "task"), name, someOf(byName[name]))
		}
	}
	return nil
}

// numbered replaces the names among an option's tasks by their numbers, each once. It opens the grid only if there are any.
func numbered(cmd *cobra.Command, values []string) (numbers []string, _ error) {
	for _, value := range values {
		if !api.IsTaskName(value) {
			numbers = append(numbers, value)
			continue
		}
		c, err := openClient(cmd)
		if err != nil {
			return nil, err
		}
		chosen, err := new(selector).choose(cmd, c, []string{value})
		if c.Close(); err == nil && len(chosen) == 0 {
			err = errors.New("you have no tasks")
		}
		if err = cmp.Or(err, checkDistinct(chosen)); err != nil {
			return nil, err
		}
		note(cmd, "%s names %s%s.", value, counted(len(chosen), "task"), someOf(chosen))
		for _, one := range chosen {
			if number := one.String(); !slices.Contains(numbers, number) && !slices.Contains(values, number) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers, nil
}

// confirm lists the tasks that a pattern or a shared name has brought to a command that changes them. At a terminal it then asks.
// A script goes on, unless the change cannot be undone.
func confirm(cmd *cobra.Command, chosen []choice, words []string, final bool) error {
	shared := slices.ContainsFunc(chosen, func(one choice) bool { return one.shared })
	if !shared && !slices.ContainsFunc(words, api.IsNamePattern) && !cmd.Flags().Changed("state") {
		return nil
	}
	out := newTable(cmd.ErrOrStderr(), "TASK", "STATE", "JOBS", "NAME")
	for _, one := range chosen {
		if one.status == nil {
			out.row(one.target, "", "", "")
		} else {
			out.row(one.target, one.status.GetState(), one.status.GetTotal(), one.status.GetName())
		}
	}
	if err := out.flush(); err != nil {
		return err
	}
	if yes, _ := cmd.Flags().GetBool("yes"); yes {
		return nil
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stderr.Fd())) {
		if final {
			return usagef("nothing was changed: add --yes to %s these for good", cmd.Name())
		}
		return nil
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "%s these? [y/N] ", cmd.CommandPath())
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was changed")
}

// forEach runs a command for each choice, and goes on past those that fail, unless the grid is away or the user has interrupted.
func forEach[T any](cmd *cobra.Command, chosen []T, run func(T) error) error {
	var failures []error
	for _, one := range chosen {
		err := run(one)
		if failures = append(failures, err); exitCode(err) == exitLater || cmd.Context().Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}

// onChosen is onGrid for a command whose arguments all select tasks or, if jobs is set, jobs. With --state alone it selects among all of the user's.
func onChosen(cmd *cobra.Command, jobs bool, run func(c *client.Client, chosen []choice, words []string) error) *cobra.Command {
	var s selector
	s.addStateFlag(cmd)
	cmd.ValidArgsFunction = completeTasks
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		return cmp.Or(wantArgs(1-min(len(s.states), 1), -1)(cmd, args), checkTargets(cmd, args, jobs))
	}
	return onGrid(cmd, func(c *client.Client, args []string) error {
		if len(args) == 0 {
			args = []string{"*"}
		}
		chosen, err := s.choose(cmd, c, args)
		if err != nil {
			return err
		} else if len(chosen) == 0 {
			note(cmd, "No task is selected.")
			return nil
		}
		return run(c, chosen, args)
	})
}
