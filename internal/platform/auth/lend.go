package auth

import (
	"encoding/base64"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
)

// lentMark comes between a capability and the id of the token that it was lent to.
const lentMark = "~"

// Lend has all of a binding's capabilities end with one more token. That takes no key: the id is signed with
// the old signature, which the new one replaces. So the borrower can neither remove the id nor change it.
func Lend(b *api.Binding, tokenID string) {
	_ = protorange.Range(b.ProtoReflect(), func(at protopath.Values) error { // which fails only if this does
		last := at.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil && strings.HasSuffix(string(field.Name()), "capability") {
			at.Index(-2).Value.Message().Set(field, protoreflect.ValueOfString(lend(last.Value.String(), tokenID)))
		}
		return nil
	})
}

func lend(capability, tokenID string) string {
	signed, sum, _, err := split(capability)
	if err != nil || tokenID == "" {
		return capability
	}
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(signed, mac(sum, []byte(tokenID)))) + lentMark + tokenID
}

// signature is what a sound token has.
func (k *key) signature(signed []byte, lentTo string) []byte {
	sum := k.appendMAC(nil, signed)
	if lentTo != "" {
		sum = mac(sum, []byte(lentTo))
	}
	return sum
}
