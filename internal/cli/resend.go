package cli

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/client"
)

// resendOptions is the files that a retry or a merge lays over those of a task.
type resendOptions struct{ send, sendAs list }

func (o *resendOptions) addNamedFlag(f *pflag.FlagSet) {
	f.Var(&o.sendAs, "send-as", "send a file or folder under the name that you choose, as `NAME=PATH`; may repeat")
}

// files leaves it to the client to name those of --send.
func (o *resendOptions) files() (files []client.File, _ error) {
	for _, path := range o.send {
		files = append(files, client.File{Path: path})
	}
	for _, pair := range o.sendAs {
		name, path, _ := strings.Cut(pair, "=")
		if name == "" || path == "" {
			return nil, usagef("--send-as %q: write it like lib/cuts.txt=new-cuts.txt", pair)
		}
		files = append(files, client.File{Path: path, Name: name})
	}
	for _, f := range files {
		if err := (client.Submission{Send: []client.File{f}}).Check(); err != nil {
			return nil, usageError{err}
		}
	}
	return files, nil
}

func withNotes(cmd *cobra.Command, c *client.Client) *client.Client {
	return c.WithNotes(func(sentence string) { note(cmd, "%s", printable(sentence)) })
}
