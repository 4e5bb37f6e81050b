package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestStreamInATaskFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for typed, want := range map[string]string{
		"true": "HTTP true", "yes": "HTTP true", "http": "HTTP true", "ROOT": "ROOT true", "file": "FILE false",
		"off": "UNSPECIFIED false", "": "stream is empty", "xrootd": "it may be file, root", "[file]": "it may be file, root",
	} {
		if err := os.WriteFile("t.yaml", []byte("stream: "+typed), 0o600); err != nil {
			t.Fatal(err)
		}
		o, err := readTaskFile("t.yaml")
		got := fmt.Sprint(err)
		if err == nil {
			s, _ := o.submission()
			got = fmt.Sprint(s.Spec.GetProgram().Streaming(), s.Spec.GetProgram().GetStream())
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %s", typed, got)
		}
	}
}
