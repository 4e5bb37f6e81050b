package api

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Text replaces what is not UTF-8 in words from a file, a program or another system, since no message can carry that.
func Text(words string) string { return strings.ToValidUTF8(words, "?") }

// Sendable returns m, or if that cannot be encoded, a copy whose strings have been through Text. It is for
// the messages that tell of many things and are repeated until they arrive, so that one stray byte cannot silence their sender.
func Sendable[M proto.Message](m M) M {
	if _, err := proto.Marshal(m); err == nil {
		return m
	}
	m = proto.CloneOf(m)
	mend(protoreflect.ValueOfMessage(m.ProtoReflect()))
	return m
}

func mend(value protoreflect.Value) protoreflect.Value {
	switch v := value.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(Text(v))
	case protoreflect.Message:
		for field, each := range v.Range {
			v.Set(field, mend(each))
		}
	case protoreflect.List:
		for i := range v.Len() {
			v.Set(i, mend(v.Get(i)))
		}
	case protoreflect.Map:
		for key, each := range v.Range {
			if utf8.ValidString(key.String()) {
				v.Set(key, mend(each))
			} else {
				v.Clear(key)
			}
		}
	}
	return value
}
