package reuse

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A key is the same for two pieces of work only if a program that repeats would make the same of both.
// It is zero if that cannot be told. Keys are never stored, so what goes into them may change with any release.
type key [sha256.Size]byte

// A hasher writes out messages so that no two have the same text.
type hasher struct {
	level    class // fields of a later class are left out
	text     []byte
	unhashed bool // it has met a file whose bytes are not known yet
}

func (h *hasher) key() key {
	if h.unhashed {
		return key{}
	}
	return sha256.Sum256(h.text)
}

func (h *hasher) add(m proto.Message) *hasher {
	switch known := m.(type) {
	case *api.File:
		h.unhashed = h.unhashed || len(known.GetHash()) == 0
	case *api.Needs:
		if i := slices.Index(known.GetTags(), api.NightsTag); i >= 0 { // which asking for reuse adds
			known = proto.CloneOf(known)
			known.Tags, m = slices.Delete(known.Tags, i, i+1), known
		}
	}
	r := m.ProtoReflect()
	for _, f := range fieldsOf(r.Descriptor()) {
		if f.class > h.level || !r.Has(f.FieldDescriptor) {
			continue
		}
		h.number(int(f.Number()))
		switch v := r.Get(f.FieldDescriptor); {
		case f.IsList():
			h.number(v.List().Len())
			for i := range v.List().Len() {
				h.value(v.List().Get(i))
			}
		case f.IsMap():
			h.entries(v.Map())
		default:
			h.value(v)
		}
	}
	h.number(0)
	h.text = protowire.AppendBytes(h.text, r.GetUnknown()) // a later release's fields
	return h
}

func (h *hasher) number(n int) { h.text = binary.AppendUvarint(h.text, uint64(n)) }

func (h *hasher) entries(m protoreflect.Map) {
	var keys []protoreflect.MapKey
	for k := range m.Range {
		keys = append(keys, k)
	}
	slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return cmp.Compare(a.String(), b.String()) })
	h.number(len(keys))
	for _, k := range keys {
		h.value(k.Value())
		h.value(m.Get(k))
	}
}

func (h *hasher) value(v protoreflect.Value) {
	switch value := v.Interface().(type) {
	case protoreflect.Message:
		h.add(value.Interface())
	case []byte:
		h.text = protowire.AppendBytes(h.text, value)
	default:
		h.text = protowire.AppendString(h.text, v.String())
	}
}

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
func recipeOf(spec *api.TaskSpec, trees [3]tree) key {
	h := (&hasher{level: step}).add(spec)
	for _, t := range trees {
		h.text = protowire.AppendBytes(h.text, t.content)
	}
	return h.key()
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
	begin := func(level class) *hasher {
		b.Id, b.Dataset = nil, ""
		if mentions(words, "{job}") || len(inputs) == 0 {
			b.Id = &api.AttemptID{Job: job.Number}
		}
		if mentions(words, "{dataset}") || mentions(words, api.StepName) {
			b.Dataset = dataset
		}
		return (&hasher{level: level}).add(b)
	}
	if job.Steps.PerInput {
		b.Inputs, b.Friends = nil, nil
		shared := begin(step).key()
		for i, in := range inputs {
			h := (&hasher{level: step, text: shared[:], unhashed: shared == key{}}).add(in)
			for _, all := range friends {
				h.add(&api.NamedInputs{Name: all.GetName(), Inputs: all.GetInputs()[i : i+1]})
			}
			if mentions(words, api.StepName) { // which also tells of the job that made the input
				h.text = append(h.text, in.GetFile().Shown()...)
			}
			first, end := job.Steps.Reading(i)
			units = append(units, unit{h.key(), uint32(first), uint32(end)})
		}
	} else {
		units = []unit{{begin(step).key(), 0, uint32(job.Steps.Count())}}
	}
	words = append(words, program.GetMerge()...)
	h := begin(join)
	for _, u := range units {
		h.text, h.unhashed = append(h.text, u.key[:]...), h.unhashed || u.key == key{}
	}
	return units, h.key()
}

// mentions errs on the side of finding a name, which only makes a key stricter.
func mentions(words []string, name string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(word, name) })
}
