package sameness

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
)

// A Key is the same for two pieces of work only if a program that repeats would make the same of both.
// It is zero if that cannot be told. What goes into keys may change with any release.
type Key [sha256.Size]byte

// A Hasher writes out messages so that no two have the same text.
type Hasher struct {
	scope    Scope
	text     []byte
	unhashed bool // it has met a file whose bytes are not known yet
}

// Of begins a key.
func Of(scope Scope) *Hasher { return &Hasher{scope: scope} }

// Key stands for all that has been added.
func (h *Hasher) Key() Key {
	if h.unhashed {
		return Key{}
	}
	return sha256.Sum256(h.text)
}

// AddKey takes in all that another key stands for.
func (h *Hasher) AddKey(k Key) *Hasher {
	h.unhashed = h.unhashed || k == Key{}
	return h.AddBytes(k[:])
}

// AddBytes takes in what no message has.
func (h *Hasher) AddBytes(text []byte) *Hasher {
	h.text = protowire.AppendBytes(h.text, text)
	return h
}

// Add takes in a message.
func (h *Hasher) Add(m proto.Message) *Hasher {
	if file, is := m.(*api.File); is {
		h.unhashed = h.unhashed || len(file.GetHash()) == 0 && h.scope != Process // which goes by its id too
	}
	r := m.ProtoReflect()
	for _, f := range fieldsOf(r.Descriptor()) {
		if f.class&h.scope == 0 || !r.Has(f.FieldDescriptor) {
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

func (h *Hasher) number(n int) { h.text = binary.AppendUvarint(h.text, uint64(n)) }

func (h *Hasher) entries(m protoreflect.Map) {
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

func (h *Hasher) value(v protoreflect.Value) {
	switch value := v.Interface().(type) {
	case protoreflect.Message:
		h.Add(value.Interface())
	case []byte:
		h.text = protowire.AppendBytes(h.text, value)
	default:
		h.text = protowire.AppendString(h.text, v.String())
	}
}
