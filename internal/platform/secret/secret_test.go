package secret

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/tess/api"
)

func TestScrub(t *testing.T) {
	long := strings.Repeat("A-_9", 12)
	for text, want := range map[string]string{
		"open tessjoin1." + long + ": no such file":   "open tessjoin1.(hidden): no such file",
		`token="tess1.` + long + `"`:                  `token="tess1.(hidden)"`,
		`proxy "http://ada:p@ss@squid" is not`:        `proxy "http://ada:(hidden)@squid" is not`,
		"https://tess1.example.org:443/a@b and ada@x": "https://tess1.example.org:443/a@b and ada@x",
	} {
		if got := Scrub(text); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// The directory is what admins print and every server is sent.
func TestEveryFieldOfTheDirectoryThatIsNamedLikeASecretIsMarked(t *testing.T) {
	marked := 0
	var walk func(protoreflect.MessageDescriptor)
	walk = func(m protoreflect.MessageDescriptor) {
		for i := range m.Fields().Len() {
			f := m.Fields().Get(i)
			name := string(f.Name())
			switch {
			case Marked(f) && f.Kind() == protoreflect.StringKind && !f.IsList():
				marked++
			case Marked(f), strings.Contains(name, "secret"), strings.Contains(name, "password"), strings.HasSuffix(name, "token"):
				t.Errorf("%s must be a string that is marked debug_redact", f.FullName())
			case f.Message() != nil:
				walk(f.Message())
			}
		}
	}
	if walk(new(api.Directory).ProtoReflect().Descriptor()); marked == 0 {
		t.Error("no field is marked")
	}
}
