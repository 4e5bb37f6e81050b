package reuse

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/sameness"
)

type key = sameness.Key

// A tree is a task's sent files, image or software.
type tree struct {
	content []byte // a hash of the names, kinds and bytes, as its sender says
	upload  []byte // a hash of what is stored, which the stores have checked. That also has dates and places.
	sender  string
}

// treesOf returns all three. One that the task lacks is zero.
func treesOf(r pebble.Reader, info *queue.Info) (trees [3]tree, err error) {
	of := func(u *api.Upload, sender string) (t tree) {
		if members := u.GetManifest().GetMembers(); len(members) == 1 {
			t.upload = members[0].GetHash()
		}
		t.content, t.sender = t.upload, sender
		if note := u.GetManifest().GetNote(); len(note) > 0 {
			t.content = note
		}
		return t
	}
	spec := info.GetSpec()
	trees[0], trees[1] = of(spec.GetBundle(), info.GetUser()), of(spec.GetImage(), info.GetUser())
	if spec.GetSoftware() != "" {
		var s *queue.Software
		s, err = queue.FindSoftware(r, spec.GetSoftware())
		trees[2] = of(s.GetTree(), s.GetInfo().GetOwner())
	}
	return trees, err
}

// vouched reports whether two trees of one content are known to be the same. Nobody's word counts for another's files.
func (t tree) vouched(other tree) bool {
	return t.sender == other.sender || slices.Equal(t.upload, other.upload)
}

// recipeOf hashes what all of a task's steps share.
func recipeOf(info *queue.Info, trees [3]tree) key {
	// The text keeps out the tasks of release 0.8, whose jobs may hold steps that were told another job's number.
	h := sameness.Of(sameness.Step).AddBytes(fmt.Append(nil, "numbered", info.ToldItsNumber())).Add(info.GetSpec())
	if info.GetSpec().GetProgram().GetStrictInputs() { // release 0.9 let ranges copy a view, and left some friends unchecked
		h.AddBytes([]byte("compared"))
	}
	for _, t := range trees {
		h.AddBytes(t.content)
	}
	return h.Key()
}

// A unit is the steps that are reused together: those of one input, or all of a job that has no {input}.
type unit struct {
	key        key
	first, end uint32
}

// keysOf returns the keys of a job's units, and that of the whole job with its merge. They tell apart jobs of
// tasks that have one recipe. It takes the binding apart.
func keysOf(b *api.Binding, job *queue.Job) (units []unit, whole key) {
	program, inputs, friends, dataset := b.GetProgram(), b.GetInputs(), b.GetFriends(), b.GetDataset()
	words := slices.Concat(program.GetCommand(), b.GetArgs(), program.GetOutputs())
	begin := func(scope sameness.Scope) *sameness.Hasher {
		b.Id, b.Dataset = nil, ""
		if !slices.Contains(b.GetWithheld(), api.JobVariable) || mentions(words, "{job}") || len(inputs) == 0 {
			b.Id = &api.AttemptID{Job: job.Number}
		}
		if mentions(words, "{dataset}") || mentions(words, api.StepName) {
			b.Dataset = dataset
		}
		return sameness.Of(scope).Add(b)
	}
	if job.Steps.PerInput {
		b.Inputs, b.Friends = nil, nil
		shared := begin(sameness.Step).Key()
		for i, in := range inputs {
			h := sameness.Of(sameness.Step).AddKey(shared).Add(in)
			for _, all := range friends {
				h.Add(&api.NamedInputs{Name: all.GetName(), Listed: all.GetListed(), Inputs: all.GetInputs()[i : i+1]})
			}
			if mentions(words, api.StepName) { // which also tells of the job that made the input
				h.AddBytes([]byte(in.GetFile().Shown()))
			}
			first, end := job.Steps.Reading(i)
			units = append(units, unit{h.Key(), uint32(first), uint32(end)})
		}
	} else {
		units = []unit{{begin(sameness.Step).Key(), 0, uint32(job.Steps.Count())}}
	}
	words = append(words, program.GetMerge()...)
	h := begin(sameness.Job)
	for _, u := range units {
		h.AddKey(u.key)
	}
	return units, h.Key()
}

// mentions errs on the side of finding a name, which only makes a key stricter.
func mentions(words []string, name string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(word, name) })
}
