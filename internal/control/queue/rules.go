package queue

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// Release 0.4 pasted values into a shell's script as code, and later ones fill them in as text. Neither it nor 0.5 recorded
// which of them accepted a task, so the grid holds one of theirs for which that matters until its owner has chosen.
// Since release 0.6 such a task has a build's tag.

// unknownRules takes the place of a person's name in such a hold, since only a person may end it.
const unknownRules = "the grid: it was submitted before the upgrade, and release 0.4 would fill its script's placeholders differently. " +
	"If it was submitted to 0.5, release it once every matchmaker is upgraded. If to 0.4, see the changelog's steps for 0.5.0 and submit it again"

// HoldForRules is the command that holds a task whose job's RulesMatter.
func HoldForRules(task uint64) *Command {
	return &Command{Kind: &Command_Control{&Control{Action: Control_ACTION_HOLD, Task: task, By: unknownRules}}}
}

// HeldForRules reports whether the task has that hold.
func (p *Progress) HeldForRules() bool { return p.GetHold() == HeldBy+unknownRules }

// RulesMatter reports whether the job's task may be one of release 0.4, under which it would run another command.
func (j *Job) RulesMatter() bool {
	info, spec := j.Task.Info, j.Task.Info.GetSpec()
	chained := len(spec.GetAfter())+len(spec.GetInputTasks())+len(info.GetAwaits()) > 0
	if slices.ContainsFunc(spec.GetNeeds().GetTags(), api.IsBuildTag) || chained || info.GetMaySkip()+info.GetRerunsCancelled() > 0 || spec.GetHardTime() {
		return false // it has what only a later release gives
	}
	words, merge := slices.Concat(spec.GetProgram().GetCommand(), j.Plan.GetArgs()), spec.GetProgram().GetMerge()
	if !cmdline.ScriptMayTakeValues(words) && !cmdline.ScriptMayTakeValues(merge) {
		return false
	}
	values := []cmdline.Value{cmdline.Text("{job}", fmt.Sprint(j.Number)), cmdline.Text("{dataset}", j.Plan.GetDataset())}
	for _, name := range []string{"{input}", "{inputs}", "{output}", "{parts}", "{slice}", "{slices}"} {
		values = append(values, cmdline.Text(name, "x")) // these have always been meant as text
	}
	for name, value := range j.Plan.GetLabels() {
		values = append(values, cmdline.Text("{"+name+"}", value))
	}
	return !cmdline.FillsAsPasted(words, values) || !cmdline.FillsAsPasted(merge, values)
}

// settleRules gives a task the tag that it would get if it were submitted now.
func (s *step) settleRules(t *task) {
	info := &Info{}
	s.Get(infoKey(t.ID), info)
	needs := &api.Needs{}
	proto.Merge(needs, info.GetSpec().GetNeeds())
	needs.Tags = append(needs.Tags, api.PacksTag)
	info.Spec.Needs = needs
	s.Put(infoKey(t.ID), info)
	settled := *t.Task
	settled.Needs = needs
	t.Task = &settled
}
