package sameness

import (
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"example.org/tess/api"
)

// keyedMessages lists the messages that a key can reach.
func keyedMessages() map[protoreflect.Name]protoreflect.MessageDescriptor {
	found := map[protoreflect.Name]protoreflect.MessageDescriptor{}
	var visit func(m protoreflect.MessageDescriptor)
	visit = func(m protoreflect.MessageDescriptor) {
		if m == nil || found[m.Name()] != nil {
			return
		}
		found[m.Name()] = m
		for _, f := range fieldsOf(m) {
			if f.class != ignored && f.IsMap() {
				visit(f.MapValue().Message())
			} else if f.class != ignored {
				visit(f.Message())
			}
		}
	}
	visit(new(api.TaskSpec).ProtoReflect().Descriptor())
	visit(new(api.Binding).ProtoReflect().Descriptor())
	return found
}

func TestEveryFieldIsClassified(t *testing.T) {
	messages := keyedMessages()
	for _, m := range messages {
		for _, f := range fieldsOf(m) {
			if _, listed := classOf(f); !listed {
				t.Errorf("can %s change what a step makes, and does a program that stays up keep it? Say so in fields.go", f.FullName())
			}
		}
	}
	for message, byClass := range classes {
		listed := map[string]bool{}
		for _, names := range byClass {
			for name := range strings.FieldsSeq(names) {
				if m := messages[message]; m == nil || m.Fields().ByTextName(name) == nil || listed[name] {
					t.Errorf("fields.go lists %s.%s twice, or there is no such field", message, name)
				}
				listed[name] = true
			}
		}
	}
}

// withOnly returns a message in which one field is set.
func withOnly(f protoreflect.FieldDescriptor) proto.Message {
	some := func(f protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		for _, v := range []any{true, "x", []byte("x"), int32(1), int64(1), uint32(1), uint64(1), 1.0, protoreflect.EnumNumber(1)} {
			if f.Message() == nil && reflect.TypeOf(v) == reflect.TypeOf(empty.Interface()) {
				return protoreflect.ValueOf(v)
			}
		}
		return empty
	}
	m := dynamicpb.NewMessage(f.ContainingMessage())
	switch {
	case f.IsList():
		list := m.Mutable(f).List()
		list.Append(some(f, list.NewElement()))
	case f.IsMap():
		entries := m.Mutable(f).Map()
		entries.Set(some(f.MapKey(), f.MapKey().Default()).MapKey(), entries.NewValue())
	default:
		m.Set(f, some(f, m.NewField(f)))
	}
	return m
}

func TestAKeyChangesWithEveryFieldThatIsNotIgnored(t *testing.T) {
	messages := keyedMessages()
	messages["unlisted"] = new(api.Usage).ProtoReflect().Descriptor()
	for _, m := range messages {
		for _, scope := range []Scope{Step, Job, Process} {
			keyOf := func(m proto.Message) Key { return Of(scope).Add(m).Key() }
			empty := dynamicpb.NewMessage(m)
			for _, f := range fieldsOf(m) {
				if changed := keyOf(withOnly(f.FieldDescriptor)) != keyOf(empty); changed != (f.class&scope != 0) {
					t.Errorf("%s, of class %d, in a key of scope %d: changed is %t", f.FullName(), f.class, scope, changed)
				}
			}
			later := dynamicpb.NewMessage(m)
			later.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
			if keyOf(later) == keyOf(empty) {
				t.Errorf("a later release's field of %s is left out of a key", m.Name())
			}
		}
	}
}

func TestKeysTellApartWhatOnlyRunsTogetherAlike(t *testing.T) {
	seen := map[Key]*api.Program{}
	for _, p := range []*api.Program{
		{Command: []string{"ab", "c"}},
		{Command: []string{"a", "bc"}},
		{Command: []string{"ab"}, Outputs: []string{"c"}},
		{Env: map[string]string{"a": "bc"}},
		{Env: map[string]string{"ab": "c"}},
		{Sample: 0.1},
		{Sample: 0.1000000000000001},
	} {
		k := Of(Step).Add(p).Key()
		if seen[k] != nil {
			t.Errorf("%v and %v have one key", seen[k], p)
		}
		seen[k] = p
	}
}
