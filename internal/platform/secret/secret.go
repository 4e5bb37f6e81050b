// Package secret keeps secrets out of what tess prints. Only the commands that exist to hand one out print it, on their standard output.
//
// A secret in a message is a field that is marked debug_redact. A secret in text is a token or a URL's password, which
// people paste where a name belongs, and which libraries quote in their errors. All errors and logs pass through Scrub.
package secret

import (
	"regexp"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
)

// Hidden stands in for a secret.
const Hidden = "(hidden)"

// Marked reports whether a field holds a secret.
func Marked(f protoreflect.FieldDescriptor) bool {
	options, _ := f.Options().(*descriptorpb.FieldOptions)
	return options.GetDebugRedact()
}

// Hide returns a copy of m with Hidden for each secret that is set. Marked fields must be strings.
func Hide[M proto.Message](m M) M {
	m = proto.CloneOf(m)
	_ = protorange.Range(m.ProtoReflect(), func(at protopath.Values) error { // which fails only if this does
		if field := at.Index(-1).Step.FieldDescriptor(); field != nil && Marked(field) {
			at.Index(-2).Value.Message().Set(field, protoreflect.ValueOfString(Hidden))
		}
		return nil
	})
	return m
}

var (
	token    = regexp.MustCompile(`(tess(?:join)?1\.)[\w-]{48,}`) // none is shorter, and no host has such a name
	password = regexp.MustCompile(`(://[^\s:/@"]*:)[^\s/"]+@`)
)

// Scrub returns text without its tokens and its URLs' passwords.
func Scrub(text string) string {
	if strings.Contains(text, "tess1.") || strings.Contains(text, "tessjoin1.") {
		text = token.ReplaceAllString(text, "${1}"+Hidden)
	}
	if strings.Contains(text, "@") {
		text = password.ReplaceAllString(text, "${1}"+Hidden+"@")
	}
	return text
}
