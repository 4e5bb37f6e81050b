// Package sameness is the one place that says when two pieces of work are the same: two steps or two jobs, so that one's
// result may stand for the other's, or two starts of a program that stays up, so that one process may serve both.
package sameness

import (
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A Scope is what a key stands for.
type Scope int

const (
	// Step is what one step makes.
	Step Scope = 1 << iota
	// Job is that, and how the steps' outputs become the job's.
	Job
	// Process is all that a program which stays up is given when it starts.
	Process
)

// A class is the scopes of the keys that a field is in.
type class = Scope

const (
	always  = Step | Job | Process // it may change what a step makes. So does any field that is not listed below.
	told    = Step | Job           // likewise, but a program that stays up is told it anew for each step
	join    = Job
	held    = Process  // it cannot change a result, or is in a result's key in another form, but a process keeps it
	ignored = class(0) // likewise, and no process keeps it
)

// classes sorts the fields of a TaskSpec and of a Binding, and of the messages in them that are not ignored.
//
// A pilot knows nothing of a job but its binding, so a key of all of that misses nothing. For this to hold, whatever a
// step can see must be set by binding.Builder.Describe, and not later. A field that nobody has listed is in every key,
// which is safe but may prevent all reuse, so a test asks for a line here.
var classes = map[protoreflect.Name]map[class]string{ //nolint:gochecknoglobals // never changed
	"TaskSpec": {
		always: "program needs no_job_number",
		ignored: "bundle image software " + // by their content: see package reuse
			"datasets files_per_job size_per_job count jobs each max_jobs input_tasks glob gather with friends " + // by the bindings that they lead to
			"name no_hold private after skip_failed skip_failed_percent text hard_time final_exit priority keeping reuse needs_verdict",
	},
	"Program": {
		always: "command env outputs stream stream_as slices checkpoint image_path save_signal result entries entries_per_step also_read strict_inputs " +
			"discard_files stay_up whole_reads sample sample_stretches cuts_stretches seeds_per_file auto_save",
		join:    "merge keep_steps",
		ignored: "save_every_s columns preview warm", // without entries_per_step, any ranges that cover a file are as good as any others
	},
	"Needs":     {always: "resources tags", ignored: "time_s estimate_s"},
	"Resources": {always: "cores gpus", held: "memory_bytes", ignored: "disk_bytes"},
	"Binding": {
		always: "id dataset " + // package reuse leaves them out where they cannot be seen
			"program args needs labels software meta with",
		told: "inputs seeds friends",
		held: "bundle image " + // by their content
			"user withheld", // package reuse has rules for these
		ignored: "output_capability checkpoint_capability resume piece tries may_skip confirmed await_stores staged_columns " +
			"yield_after_s race fork give_way keep_blocks reuse save_key machine_life_s",
	},
	"AttemptID":   {told: "job", held: "task", ignored: "attempt piece handout"},
	"Shown":       {always: "path env python_path other_path", held: "tree"}, // by its content
	"NamedInputs": {always: "name inputs listed"},
	"Seeds":       {always: "key first user_key left_out"},
	"Input":       {always: "file packs", ignored: "capability"},
	"File":        {always: "path size hash", held: "id restore object", ignored: "adler32 origins stamps pinned other_names regions paths_at capability"},
}

// classOf also reports whether the field is listed.
func classOf(f protoreflect.FieldDescriptor) (class, bool) {
	for c, names := range classes[f.ContainingMessage().Name()] {
		if slices.Contains(strings.Fields(names), string(f.Name())) {
			return c, true
		}
	}
	return always, false
}

type field struct {
	protoreflect.FieldDescriptor
	class class
}

var classified sync.Map //nolint:gochecknoglobals // what classes says of each message descriptor

func fieldsOf(m protoreflect.MessageDescriptor) []field {
	known, _ := classified.Load(m)
	fields, ok := known.([]field)
	if !ok {
		for i := range m.Fields().Len() {
			c, _ := classOf(m.Fields().Get(i))
			fields = append(fields, field{m.Fields().Get(i), c})
		}
		classified.Store(m, fields)
	}
	return fields
}
