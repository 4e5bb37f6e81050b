package reuse

import (
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A class says which keys a field is in.
type class int

const (
	step    class = iota // it may change what a step makes. So does any field that is not listed below.
	join                 // it changes only how steps' outputs become the job's
	ignored              // it cannot change a result, or it is in the key in another form
)

// classes sorts the fields of a TaskSpec and of a Binding, and of the messages in them that are not ignored.
//
// A pilot knows nothing of a job but its binding, so a key of all of that misses nothing. For this to hold, whatever a
// step can see must be set by binding.Builder.Describe, and not later. A field that nobody has listed is in every key,
// which is safe but may prevent all reuse, so a test asks for a line here.
var classes = map[protoreflect.Name]map[class]string{ //nolint:gochecknoglobals // never changed
	"TaskSpec": {
		step: "program needs",
		ignored: "bundle image software " + // by their content: see treesOf
			"datasets files_per_job size_per_job count jobs each max_jobs input_tasks glob gather with friends " + // by the bindings that they lead to
			"name no_hold private after skip_failed skip_failed_percent text hard_time priority keeping reuse",
	},
	"Program": {
		step: "command env outputs stream stream_as slices checkpoint image_path save_signal result entries entries_per_step " +
			"discard_files stay_up whole_reads sample sample_stretches",
		join:    "merge keep_steps",
		ignored: "save_every_s columns preview", // without entries_per_step, any ranges that cover a file are as good as any others
	},
	"Needs":     {step: "resources tags", ignored: "time_s estimate_s"},
	"Resources": {step: "cores gpus", ignored: "memory_bytes disk_bytes"},
	"Binding": {
		step: "id dataset " + // only where they can be seen: see keysOf
			"program args needs inputs labels software meta seeds with friends",
		ignored: "bundle image " + // by their content
			"withheld " + // see search.allows
			"user output_capability checkpoint_capability resume piece tries may_skip confirmed await_stores staged_columns " +
			"yield_after_s race give_way reuse",
	},
	"AttemptID":   {step: "job", ignored: "task attempt piece handout"},
	"Shown":       {step: "path env python_path", ignored: "tree"}, // by its content
	"NamedInputs": {step: "name inputs"},
	"Seeds":       {step: "key first"},
	"Input":       {step: "file packs", ignored: "capability"},
	"File":        {step: "path size hash", ignored: "id adler32 origins object stamps pinned other_names restore regions"},
}

// classOf also reports whether the field is listed.
func classOf(f protoreflect.FieldDescriptor) (class, bool) {
	for c, names := range classes[f.ContainingMessage().Name()] {
		if slices.Contains(strings.Fields(names), string(f.Name())) {
			return c, true
		}
	}
	return step, false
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
