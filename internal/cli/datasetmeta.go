package cli

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/client"
)

var furtherKey = regexp.MustCompile(`=.*,[\w.-]+=([^=]|$)`)

// metaFlag adds --meta, and returns what has a client give that to the datasets that it adds.
func metaFlag(cmd *cobra.Command) func(*client.Client) (*client.Client, error) {
	var typed settings
	cmd.Flags().Var((*list)(&typed), "meta", "keep `K=V` with this version, which jobs get as {meta.K}; may repeat (at most 8KiB in all)")
	return func(c *client.Client) (*client.Client, error) {
		for i, text := range typed {
			if furtherKey.MatchString(text) {
				return nil, usageError{fmt.Errorf("--meta %q could be one key or several: repeat --meta for each, or put a space after a comma that is part of the value", text)}
			}
			if key, value, found := strings.Cut(text, "="); found {
				typed[i] = strings.TrimSpace(key) + "=" + strings.TrimSpace(value)
			}
		}
		meta, err := typed.byName("--meta")
		if err = cmp.Or(err, typed.checkOnce()); err != nil {
			return nil, usageError{err}
		}
		return c.WithMeta(meta), nil
	}
}

// metaRows adds a row for each key.
func metaRows(out *table, meta map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(meta)) {
		out.row("Meta", printable(key+"="+meta[key]))
	}
}
