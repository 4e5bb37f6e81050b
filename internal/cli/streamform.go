package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
)

// streamForm is the value of --stream, which may also be true or false.
type streamForm api.StreamAs

const formPrefix = "STREAM_AS_"

func (*streamForm) Type() string { return "form" }

func (f *streamForm) String() string {
	if api.StreamAs(*f) == api.StreamAs_STREAM_AS_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(api.StreamAs(*f).String(), formPrefix))
}

func (f *streamForm) Set(text string) error {
	as := api.StreamAs(api.StreamAs_value[formPrefix+strings.ToUpper(text)])
	if on, err := strconv.ParseBool(text); on {
		as = api.StreamAs_STREAM_AS_HTTP
	} else if err != nil && as == api.StreamAs_STREAM_AS_UNSPECIFIED {
		return errors.New("it may be file, root, http or false")
	}
	*f = streamForm(as)
	return nil
}

func (f *streamForm) UnmarshalYAML(node *yaml.Node) error {
	text := node.Value
	if on := false; node.Decode(&on) == nil {
		text = strconv.FormatBool(on)
	}
	if err := f.Set(text); err != nil {
		return fmt.Errorf("line %d: stream: %w", node.Line, err)
	}
	return nil
}

// streamFlag is the flag that asks for a program's form.
func streamFlag(p *api.Program) string {
	return strings.TrimSuffix("--stream="+new(streamForm(p.Streaming())).String(), "=http")
}
